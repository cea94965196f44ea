# NEW30. A table function on the session's path, and any CALL, left their allowed sites

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** `TABLE(query(...))` with the path `pg.system` read a confined PostgreSQL's rows at fra, and `CALL
pg.system.execute(...)` wrote to it there.

**Cause.** The gateway qualifies a function with the session's schema, and Trino by the path. For a CALL it names nothing.

**Fix.** A connector's table function must be qualified. One with no entry of its own, and a CALL, run only where every table of
their catalog is allowed, since either may pass any query on. A CALL whose first two arguments are a schema and a table keeps to
that table's sites.

**Test.** Six rows of `ResidencyTest`.

**The first case again.** Its script holds on real processes: neither statement runs at fra.

**Cost.** In a catalog with tables confined to different sites, such calls are refused. Trino's own `sequence` still needs a
session whose schema the catalog covers.
