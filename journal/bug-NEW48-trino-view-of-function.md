# NEW48. A Trino view of a table function escapes `allowed_sites`

Status: open

Found by a tester that was a model, on real processes.

A view of `TABLE(pg.system.query(...))`, made directly on a cluster, was read and copied at a site where `pg.*` is not allowed. Making it through the gateway is refused.
Users and the router need `EXECUTE` on the function.

**Cause.** `Probes.referenced` reads `referencedTables`, which has no table functions.

**Not tried.** Reading the view's text, and checking it as a statement.

**Expected failure.** `ResidencyTest.aViewOfATableFunctionIsNotTakenForOneOfNoTables`, on a fake coordinator, which the fix must teach to give a view's text.
