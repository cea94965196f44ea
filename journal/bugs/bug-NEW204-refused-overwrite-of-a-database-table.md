# NEW204. A refused overwrite of a JDBC table emptied it

Status: fixed

A tester that was a model found it on real processes, with H2. With the estate full, `INSERT OVERWRITE` and `writeTo(...).overwrite` through Spark's JDBC catalog, and `saveAsTable` with the format `jdbc`, were each refused and left 0 of 100 rows.

**Cause.** Spark empties such a table, and then asks for rows. `Destinations` refused that for `save` alone. It checked only the path of a catalog's overwrite, and nothing of `CREATE TABLE AS SELECT`, which Spark carries out as an overwrite whatever the mode.

**Fix.** As they are planned, it refuses every overwrite that a source carries out by itself, but for Delta's, and a new table of such a source that is made from a query. So too a `REPLACE TABLE` that Delta's catalog would begin with a drop; that one was not run.
`saveAsTable` has dropped the old table by then, so a refusal at that point puts it back.

**Test.** `DestinationsTest.aDatabasesTableIsOnlyAppendedTo`. `testing/spark/run safety` checks that the dropped table comes back with its rows.

**Rerun.** The tester's script: all three are refused, and leave 100 rows.

**Cost.** Those statements are refused on an idle estate too, as the manual said. Delete the rows and append, or create the table and then append.
