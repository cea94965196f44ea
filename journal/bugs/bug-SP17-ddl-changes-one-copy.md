# DDL changed one copy of a folder

Status: fixed

A tester that was a model found it on 00a83f6. After DROP PARTITION, RENAME or TRUNCATE, answers depended on which site read the table. A refused `saveAsTable`
had already dropped its table.

**Cause.** Only commands that run a query were checked.

**Fix.** `FileChanges` finds the folders in which a command deletes or moves files, with those of the catalog's partitions, and each must be kept at the
driver's site alone. We took the list from each `delete` and `rename` in Spark's commands and catalog. Delta's other commands, such as VACUUM and RESTORE, are
searched for their table, and refused if none is found. `saveAsTable` is checked when it looks its table up, just before the drop.

**Test.** `DestinationsTest`, `Refusals.changesToOneCopy` in `testing/spark/run safety`, and `testing/spark/run delta`.

**Rerun.** `spark_ddl_copies.py` holds, in all four cases.

A listener on the catalog's events would have been one hook for all, but Spark has no event for partitions, and ignores what a listener throws.

Code that changes files with no command, such as `saveAsTextFile` or Delta's `DeltaTable.vacuum()`, is not seen.
