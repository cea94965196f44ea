# EN1. A refused INSERT had added its rows

Status: fixed

A tester that was a model found it on real processes. A cached view joined a Parquet table to a Delta table, and the driver's site was full. An `INSERT` and a `TRUNCATE` were each refused, and had each changed the table.

**Cause.** After a change, Spark plans each cache over the table again, and Delta runs a query to plan a scan. That query was refused. A rename caches its table again in the same way.

**Fix.** `Recaching` stands in for Spark's cache manager. A plan that fails after a change leaves the cache, and the other caches are planned as usual.

To have that query wait for room lost: an `INSERT` would wait for the core that it holds itself, and an outage would still fail it.

**Cost.** The statement first waits up to `maxWaitSeconds` for each such cache. The fix sets a private field of Spark's.

**Test.** `RefusedChangesTest`, with a planted refusal for `TRUNCATE`, `DROP PARTITION`, a refresh by path and a rename.
