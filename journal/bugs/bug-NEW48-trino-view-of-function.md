# NEW48. A Trino view of a table function escaped `allowed_sites`

Status: fixed

**Found by.** A tester that was a model, on real processes.

**How it showed.** A view of `TABLE(pg.system.query(...))`, made directly on a cluster, was read and copied at a site where `pg.*` is not allowed.

**Cause.** `Probes.referenced` read only the names in `referencedTables`, which has no table functions.

**Fix.** The same record has the text of every view on the way. The router finds the table functions in those, and holds each to the rule for one in a statement.
A view's catalog and path are not in its text, so a function with less than its full name counts as reading every table. A view with no text is refused.

**Test.** `ResidencyTest.aViewOfATableFunctionIsNotTakenForOneOfNoTables` and two rows of the table above it, which fail without the fix. `HttpCoordinatorTest` checks that the texts are read.

**The first case again.** Its script holds on the real gateway and Trino. So do a view of that view, one with `SECURITY DEFINER`, one that finds its function on the path,
`SHOW STATS`, `EXPLAIN ANALYZE` and `CREATE TABLE AS`, each of which ran at fra before. A view of `sequence` still runs anywhere. Materialized views were not tried.

**Cost.** A Trino whose records lack `viewText` runs no views while the catalog has any `allowed_sites`.

**What else was tried or weighed.** The record's `routines` and `inputs` are both empty for such a view. `EXPLAIN (TYPE IO)` names the catalog, but only for functions that become a scan.

**Since replaced.** [Each cluster now enforces the rules](../trino-residency.md), so the router no longer has this check.
