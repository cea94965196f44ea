# NEW206. A new Delta table was written to a folder that is kept at another site

Status: fixed

A tester that was a model found it on real processes. In a database whose folder is kept at fra and sin, `CREATE TABLE ... USING delta AS SELECT` and `saveAsTable` wrote only fra's copy.

**Cause.** `Destinations` checked only a `LOCATION`, which a managed table lacks, as does one that is named by its path. A `CREATE TABLE` with no query was not checked at all, though Delta writes a log for it.

**Fix.** `FileChanges.created` finds a new table's folder in all three ways, for `CREATE` and `REPLACE`, with or without a query. A table that is already there may still be given a name.

**Test.** `DestinationsTest.aNewTableGoesToItsLocationOrItsPathOrItsDatabase`, and with Delta itself `testing/spark/run delta`.

**Rerun.** The tester's script: every statement is refused, and neither copy has a file.

**Two more ways** were found later, and are fixed in [W13](bug-W13-three-narrow-cases.md): a `CREATE TABLE` with no `USING` where Delta is the default source, and `DeltaTable.convertToDelta`.
