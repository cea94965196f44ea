# NEW2262. `SHALLOW CLONE` of a Parquet table at another site is refused

Status: fixed

A tester that was a model found it with [EN6](bug-EN6-delta-overwrite-refused.md), of which it is the rest. The refusal comes before any change.

**Cause.** Delta lists that table and reads its footers with jobs at the driver's site. They pass no relay, and would take a folder that they cannot see for an empty one.

**Right.** The clone has all the table's files.

**Fix.** The source no longer counts as a table that is changed. `ParquetClone` compares Delta's list with the driver's own, before the commit.
If the executors at the driver's site have not mounted the table, Delta cannot list it rightly, so that clone is still refused, and the error names the cure.

**What lost,** by reading Delta's source. To give it the driver's list is too late, since it infers the schema from its own as it analyzes the statement.

**Tests.** `DeltaTest.aParquetTableWithAnotherCopyCanBeCloned` and `aCloneIsRefusedIfDeltasTasksDidNotSeeAPartition`.
