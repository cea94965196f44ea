# EN2. A DataFrame's second action mixed two versions of a table

Status: fixed

A tester that was a model found it on real processes. `SELECT count(*) FROM t WHERE id > (SELECT max(id) FROM t)` gave 0, and after an insert 50.

**Cause.** Each run put the subquery's value into a copy of the scan, and the copy listed the table anew. Other scans kept their first list. A run that was refused midway had also listed only some scans.

**Fix.** A statement has all its scans list their files before anything runs. A copy takes its original's list, and the value only leaves out partitions, as in Spark.

**Cost.** As in plain Spark, a subquery's value no longer narrows the listing itself, or Delta's skipping of files.

**Test.** `VersionsTest`.
