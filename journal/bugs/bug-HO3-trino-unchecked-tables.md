# HO3. A restricted Trino table was dropped, rolled back or read at a forbidden cluster

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** At fra, tables that are kept to iad were dropped by `DROP SCHEMA ... CASCADE`, rolled back by `CALL rollback_to_snapshot`, and read through the session property `spatial_partitioning_table_name`.

**Cause.** Trino makes no check of the table for any of them, and the plugin had each listed as safe.

**Fix.** The first two need a site that every table within their reach allows, and the router prefers such a site. It also reads a procedure's named arguments in any order. The property is denied, with any other whose name says that it holds a table or a path.
Grants and changes of a table's owner, which were allowed anywhere, now keep to its sites. We read the other session properties of Trino, Hive and Iceberg 476 that hold text, and found no more that name a table.

**Test.** The rows for `dropSchema`, `rollback_to_snapshot`, `giveAway` and `session` in `AccessChecksTest`, `RoutingByAllowedSitesTest.aStatementWhoseTablesTrinoDoesNotCheckGoesWhereAllOfThemAreAllowed`,
and on real servers `TrinoResidencyTrial.aTableThatTrinoDoesNotCheckIsNotTouchedElsewhere`.

**Cost.** A schema whose entries share no site cannot be dropped until they leave the catalog.
