# NEW68. A materialized view's rows left their allowed sites in Trino

Status: fixed

**Found by.** A tester that was a model, on the real gateway and Trino.

**How it showed.** An open materialized view stood over a table that is kept to iad. `EXPLAIN ANALYZE REFRESH` of it ran at fra, and fra read the rows from `"mv$materialized_view_storage"`.

**Cause.** The router looked behind a statement's target only if the statement's type began with `Refresh`. It looked up a name with `$` as it stood, and found a table.

**Fix.** It looks behind every target, except that of a new view's definition. For `name$suffix` it looks behind `name` too.

**Test.** Two rows of `ResidencyTest`, which fail without the fix.

**The first case again.** The tester's script failed before, and holds now: the refresh is refused, and the storage is read at iad.

**Cost.** One more query of the router's own, at each cluster, for a write and for a name with `$`.

**Since replaced.** [Each cluster now enforces the rules](../trino-residency.md), so the router no longer has this check.
