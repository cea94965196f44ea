# MA54. Chargeback by label pools values after 1,000, for ever

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

Past a tenant's first 1,000 values of a label in a cell, every later one shares one row, even years on. The number of label keys has no limit, so one tenant can grow every replica's store.

**Where it was admitted.** `journal/chargeback.md`, `docs/reports.md`

**The code.** Code read. `core/ledger/src/main/java/dev/tollgate/ledger/usage/Sheet.java`.

**It takes** plain use.

**A cure to try.** Count values for each month, and bound the keys of a tenant.
