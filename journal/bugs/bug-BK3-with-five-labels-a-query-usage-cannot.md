# BK3. With five labels a query, usage cannot keep up with the cell

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** reports.md: the report is slow only "after an upgrade or on a new disk". S19 and O16: 212 B of disk a decision, plus its labels.

- **Steps** (`usage_never_catches_up.py`). Admit and complete 20,000 queries of 500 tenants, each over three of 12 sites, with the labels `user`, `job`, `env`, `app` and `run`. Then ask for `/v1/usage?by=site` until it answers.
- **Expected.** An answer within seconds, as without labels.
- **Got.** 429 for 60 s, for traffic that took 6 s. For 40,000 queries it was 154 s against 12 s. With only 20 tenants it was 41 s against 11 s. With 10,000 tenants, 60,000 queries still got 429 after 158 s.
  The folder `usage` took 2,100 to 4,100 B a decision (480 B with 20 tenants), where the history took 155 B.
- **Repeated** 4 of 4, at those sizes. Controls with no labels: 2 to 9 s.
- **What follows,** by arithmetic. The index sums about 300 decisions a second while a caller waits, and a twentieth of that in the background. So a cell with more than about 15 such decisions a second falls behind, and one with over 300 never catches up.
- **Cause,** by reading. `Accounts.payerOf` and `atPlace` touch an account for each label, and for each label at each site: about 25 for a query. Each costs a RocksDB seek and a decode, and `AccountTable.append` stores a new copy of it with each block, for ever. A block ends at 25,000 changed accounts, so about every 1,000 queries.
- **Cure.** Keep the sums by label out of the path of the other reports, and write them by the hour. Sum labels by site only on demand. State the index's disk in storage.md.
