# IB7. A `SHALLOW CLONE` of a Delta copy that lags lacks rows

Status: fixed

A model tester found it. The primary had 1,500 rows, and a count at the driver's site was refused. A clone was made there, and had 1,000.

**Cause.** Only a scan of the table compared its log with the primary's. A clone reads just the log, and so do `DESCRIBE HISTORY` and `DESCRIBE DETAIL`.

**Fix.** `DeltaSources` finds the tables that one of Delta's commands names, and their logs are compared when it is planned.

**Lost,** by argument. Delta caches a log's state, so a check in the scan of the log's own files would often not run.

**Cost.** Two listings of the log, for a table in a folder with copies.

**Test.** `DeltaTest.aCommandThatReadsOnlyTheLogIsRefusedOnceTheCopyLags`.
