# NEW69. Writes through a name that Trino redirects escaped `allowed_sites`

Status: fixed

**Found by.** A tester that was a model, on the real gateway and Trino.

**How it showed.** An open Hive name was redirected to an Iceberg table that is kept to iad. `UPDATE`, `DELETE`, `INSERT` and `optimize` ran at fra, `"pay$files"` showed its bounds there, and a rename moved it to an open schema.

**Cause.** As in [NEW68](bug-NEW68-trino-refresh-under-explain.md), the router did not look behind a target or a `$`. Nor did it look behind a table that is renamed.

**Fix.** It does. A redirected name can be written to only if both names have the same allowed sites, and renamed only if neither has any. That also covers the mirror, found by reading: a restricted name that leads to an open table.

**Test.** Five rows of `ResidencyTest`, which fail without the fix. The mirror was shown only there.

**The first case again.** The tester's script failed before, and holds now. Ordinary writes and renames, redirected or not, still ran.

**Cost.** Such a write is refused, though some could run at iad: use the table's own name. The router's user must be able to select from a redirected table that is written to.

**Since replaced.** [Each cluster now enforces the rules](../trino-residency.md), so the router no longer has this check.
