# Q7. A Trino view took rows out of their allowed site

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** A view under a scratch prefix at fra selected from a table that must stay at iad, and its rows were read at
fra.

**Cause.** The router knew only the names in the statement.

**Fix.** If the catalog has any `allowed_sites`, the router asks each candidate cluster about each name. `SHOW CREATE VIEW` says
whether it is a view. If so, `SELECT 1 FROM view LIMIT 0` makes Trino analyse it, and the query's record lists the tables behind
it at any depth. A cluster that is outside their `allowed_sites`, or does not answer, is left out. Writes had the same hole:
`CREATE VIEW`, `CREATE TABLE AS`, `INSERT`, `UPDATE`, `MERGE` and renames are refused if their target may be read where a source
may not. So nothing that passes the gateway can change a view between the check and the start.

**Test.** `ResidencyTest`, and `TrinoTrial.aViewRunsWhereItsTablesMayBe` on the real Trino.

**The first case again.** On the real gateway and Trino, with the view made at both clusters: the last release read it at fra. Now
it runs at iad, and making such a view through the gateway is refused.

**Cost.** One more Trino query for each table of a statement at each candidate cluster, and two for a view. Those for tables end
as failures in Trino's history. The router's user needs the right to run queries, and to select from views. Aggregates of a
confined table can no longer be written to an open one.

**What else was tried or weighed.** A view's text lacks the schema that it was made in, so it cannot be parsed for its tables.
`information_schema` silently leaves out what its reader may not see. A cache would miss views that are changed outside the
gateway.
