# BK3. With five labels a query, usage cannot keep up with the cell

Status: fixed

Found by a tester that was a model, on real processes of 0.6.0. It admitted and completed 20,000 queries of 500 tenants in 6 s, each over three of 12 sites and with five labels. `/v1/usage` then got 429 for 60 s.
The index summed about 300 decisions a second, at 2 to 4 KB of disk each, where the history took 155 B.

**Cause.** A query counted for about 25 accounts. Each cost a seek in RocksDB and a decode, and each block of about 1,000 queries stored a new copy of every account that it had changed. Labels only made it worse: 10,000 tenants without any took 280 µs and 350 B a decision.

**Fix.** [A new index](../usage.md#many-labels-at-thousands-of-decisions-a-second). Events become postings, which are sorted by tenant and summed later, and each breakdown is stored only as often as its number of accounts allows. The tester's case now has its report after 1 s.

**Cost.** The background may take a quarter of a core, where it took a twentieth. Recent postings take up to 3 GB. A report with an old edge reads more of the history, up to minutes' worth if it has millions of rows. A page may be empty.

**Tests.** `UsageWorkTest.queriesWithManyLabelsAreReadOnceAndTakeLittleDisk` counts the cost. `UsageOracleTest` compares reports with a plain sum of the events, across crashes.
