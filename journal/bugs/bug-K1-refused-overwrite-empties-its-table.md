# A refused INSERT OVERWRITE emptied its table

Status: fixed

A tester that was a model found it on 00a83f6. With `maxUsd` 0, or on a full estate, 0 of 1,000 rows were left.

**Cause.** Spark's command deletes before it asks for rows, and the admission was asked for only then.

**Fix.** The command starts once all its rows are at the driver's site, and its own tasks are admitted. If it then loses its lease, its tasks are stopped, and
it waits for a new lease and starts again. `saveAsTable` drops its table before any plan exists, so the table is set aside, and put back if the query is refused
or fails. [The entry on cuts](../spark-cuts.md) has the options that were weighed.

**Test.** `Refusals.refusedWrites` in `testing/spark/run safety`, `Leases.writesLoseTheirLeases` in `testing/spark/run leases`, and
`Faults.overwriteThatHasBegun`.

**Rerun.** `spark_refused_overwrite.py` holds.

**Cost.** A write has one more admission. An overwrite that has lost its lease leaves its table empty for as long as it waits, as it is during any overwrite in
plain Spark.

An earlier version let every write run on without its lease. We also weighed putting off the deletion until the commit, through a commit protocol of our own.
With a committer that writes in place, a failure would then leave old and new rows mixed.
