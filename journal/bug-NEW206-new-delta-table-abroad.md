# NEW206. A new Delta table was written to a folder that is kept at another site

Status: fixed

A tester that was a model found it on real processes. In a database whose folder is kept at fra and sin, `CREATE TABLE ... USING delta AS SELECT` and `saveAsTable` wrote only fra's copy.

**Cause.** `Destinations` checked only a `LOCATION`, which a managed table lacks, as does one that is named by its path. A `CREATE TABLE` with no query was not checked at all, though Delta writes a log for it.

**Fix.** `FileChanges.created` finds a new table's folder in all three ways, for `CREATE` and `REPLACE`, with or without a query. A table that is already there may still be given a name.

**Test.** `DestinationsTest.aNewTableGoesToItsLocationOrItsPathOrItsDatabase`, and with Delta itself `testing/spark/run delta`.

**Rerun.** The tester's script: every statement is refused, and neither copy has a file.

**Not covered.** With `spark.sql.sources.default=delta`, a later tester's `CREATE TABLE` with no `USING` wrote an empty log in such a folder, since the check reads only the named provider. The tester also saw `DeltaTable.convertToDelta` write a log in such a folder. The manual lists it among the code that writes files by itself.
