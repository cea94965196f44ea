# W10. A refused Iceberg procedure or DROP still changed the table

Status: fixed

Found by a tester that was a model, on real processes. `CALL expire_snapshots` and `DROP TABLE ... PURGE` were refused, but two snapshots, or the table, were gone.

**Cause.** Iceberg commits first, and only its later search for files to delete was refused. Spark runs a procedure during analysis, and a command that no list named as dangerous was let through.

**Fix.** [An allow-list](../spark-allow-list.md) of catalogs and commands. Both statements are refused before Iceberg is asked, by [the catalog that stands in for its own](../spark-iceberg.md).

**Tests.** `IcebergTest.aRefusedStatementChangesNoFileAndNoTable`, and `AllowListTest`, which also checks that the library was never called.
