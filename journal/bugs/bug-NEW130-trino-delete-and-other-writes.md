# NEW130. Trino's `DELETE` and procedures let restricted rows change an open table

Status: fixed

**Found by.** A tester that was a model, by reading. Its neighbours came from a further reading.

**How it showed.** On the real gateway and Trino, `DELETE FROM open WHERE a IN (SELECT salary FROM pay)` removed the row 42. Any site could then read the salary off the gap.
A join of an open table and `pg.public."a.information_schema.b"` read that restricted table at fra.

**Cause.** The router checked a write only if it found a target, and it knew targets for some kinds of statement only. It took any name with `.information_schema.` in it for Trino's own.

**Fix.** A statement that may write, and whose target is not found, is refused if it touches any table with `allowed_sites`. `DELETE` and `ALTER TABLE EXECUTE` have targets. Only a name of three parts is Trino's own. Of the same kind,
and shown only in the router's tests:

- `add_files_from_table` names its source in strings, so any procedure but upkeep counts as reading its whole catalog.
- `CALL pg.system.execute(...)` can copy within its catalog, so it is refused where that has tables with different `allowed_sites`.
- A schema could be renamed to one that is restricted as a whole, but has an open table.
- A view of restricted rows under an open name could be renamed between another statement's check and its start.
- A view that the catalog lacks was not looked up if a `WITH` query had its name.

**Test.** Thirteen rows of `ResidencyTest` fail without the fix.

**The first case again.** On the real gateway and Trino the `DELETE` is refused, also under `EXPLAIN ANALYZE` and through a view, and the join runs at iad.

**Cost.** Those calls and procedures are refused in a catalog of mixed tables, and a broken view cannot be renamed.

**What else was tried.** The gateway's parser was given a subquery in about 80 places. It missed only `ROLLUP`, `GROUPING SETS` and `EXPLAIN EXECUTE`, which is refused, and the gateway drops `EXECUTE ... USING`. Trino refused a subquery in `ROLLUP` and in `USING`.
The router knows no storage locations, so a second name for a table's files is a matter for Trino's access control.

**Since replaced.** [Each cluster now enforces the rules](../trino-residency.md), so the router no longer has this check.
