# NEW190. Some of Trino's filters and masks still escape the router

Status: open

**Found by.** The model that fixed [NEW82](bug-NEW82-trino-row-filters-and-masks.md), by reading its own change. None of its three kinds has been shown to leak on real servers. A tester that was a model found the fourth, which does.

**What is not seen.** A filter or mask that reads a table with `allowed_sites`, if:

1. It depends on how the analyst signed in, such as on groups from a token. The probe impersonates her, and the router never has her credentials.
2. It is on a `system` or `information_schema` table. Those are not probed.
3. It is a mask that reads through a connector's table function, the analyst is denied another column, and she renames the columns with `FROM t AS x(a, b)`. Real Trino allows that statement. The probe selects only the columns that the statement names, so it misses the mask's text. A mask's plain tables are seen all the same.
4. It is a mask on a column that has since been renamed or dropped, and the statement reads an older version of the table. `Probes.readAllColumnsFor` selects from today's table, but Trino asks for masks by the columns of the snapshot that is read.

**How the fourth showed.** On the real gateway, Trino 476 and Iceberg, a user's mask on a column read a table that is kept to iad. After the column was dropped (3 of 3 runs) or renamed (2 of 2), her `SELECT * FROM t FOR VERSION AS OF old` ran at fra and returned a salary, and `CREATE TABLE AS` stored it. With the column unchanged, the read ran at iad and the copy was refused. `FOR TIMESTAMP AS OF` was not tried.

**Why it is open.** The first cannot be fixed in the router. No fix was tried for the others. The second would put probes on each metadata call of a JDBC client, and `SHOW` names no such table. The third would take a probe for each column. There was no time for the fourth: it would take a probe of the version that is read, and a refusal where that version is no literal.

**Until then.** At each cluster, deny everyone the tables that may not be read there, as [the manual](../docs/trino.md#row-filters-and-column-masks) says.

**Test.** `ResidencyTest.whatASystemTablesRowFilterReadsCounts`, an expected failure, shows the second. The fourth has no test.
