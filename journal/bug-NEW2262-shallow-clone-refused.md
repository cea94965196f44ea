# NEW2262. `SHALLOW CLONE` of a Parquet table at another site is refused

Status: open

A tester that was a model found it with [EN6](bug-EN6-delta-overwrite-refused.md), of which it is the rest. The refusal comes before any change.

**Cause.** Delta lists that table and reads its footers with jobs at the driver's site. They pass no relay, and would take a folder that they cannot see for an empty one.

**Right.** The clone has all the table's files.

**Expected failure.** `DeltaTest.aParquetTableWithAnotherCopyCanBeCloned`.
