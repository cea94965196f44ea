# NEW614. An Iceberg INSERT was reported as refused after it had committed

Status: fixed

A tester that was a model cached a join, one of whose tables then got a restricted file. An `INSERT` into the other committed, and then failed.

**Cause.** After a commit, Spark plans the table's cached queries again, and Tollgate refused that plan.

**Fix.** Such a query leaves the cache, and the statement succeeds. `IcebergTest` has the case for a `DELETE`, which takes the same step.
We did not try a write to a Parquet or Delta table that is cached in a join with such an Iceberg table.
