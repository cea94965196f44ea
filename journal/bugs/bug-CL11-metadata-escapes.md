# CL11. SHOW, EXPLAIN and DDL left their allowed sites

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** Eight forms ran at fra for tables kept to iad, and DDL ran on tables that the catalog lacks.

**Cause.** Such statements took a path of their own, which trusted the gateway's list of tables, and did not check the catalog.

**Fix.** All statements now find their names in one way, which also reads grants, `LIKE`, renames, and the prepared statement of
`DESCRIBE INPUT` and `OUTPUT`. `EXPLAIN EXECUTE` is refused: with `ANALYZE` it ran a whole query whose tables nobody had seen.

**Test.** `ResidencyTest` and `OmittedTablesTest`.

**The first case again.** Its script holds on real processes: of the eight, six run at iad and two are refused, as are both on an
unlisted table.

**Cost.** A prepared statement that Trino has compressed can be described only at a cluster that every table allows.
