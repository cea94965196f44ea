# NEW190. Some of Trino's filters and masks still escape the router

Status: open

**Found by.** The model that fixed [NEW82](bug-NEW82-trino-row-filters-and-masks.md), by reading its own change. None has been shown to leak on real servers.

**What is not seen.** A filter or mask that reads a table with `allowed_sites`, if:

1. It depends on how the analyst signed in, such as on groups from a token. The probe impersonates her, and the router never has her credentials.
2. It is on a `system` or `information_schema` table. Those are not probed.
3. It is a mask that reads through a connector's table function, the analyst is denied another column, and she renames the columns with `FROM t AS x(a, b)`. Real Trino allows that statement. The probe selects only the columns that the statement names, so it misses the mask's text. A mask's plain tables are seen all the same.

**Why it is open.** The first cannot be fixed in the router. No fix was tried for the others. The second would put probes on each metadata call of a JDBC client, and `SHOW` names no such table. The third would take a probe for each column.

**Until then.** At each cluster, deny everyone the tables that may not be read there, as [the manual](../docs/trino.md#row-filters-and-column-masks) says.

**Test.** `ResidencyTest.whatASystemTablesRowFilterReadsCounts`, an expected failure, shows the second.
