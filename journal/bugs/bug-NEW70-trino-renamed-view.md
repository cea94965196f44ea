# NEW70. The Trino router misread two kinds of name

Status: fixed

**Found by.** A tester that was a model, on the real gateway and Trino.

**How it showed.** With the session in an open schema, `ALTER VIEW ice.hr.v RENAME TO v2` moved a restricted view there, and fra read it. A view named `"sp "`, over a restricted table, was read at fra too.

**Cause.** The router put a new name beside the old, as Trino does for a table. For a view, Trino uses the session's schema. And the catalog strips a name's spaces, so the router looked behind another name.

**Fix.** A view's new name is read in the session. A name that ends with a space is refused if the catalog has any `allowed_sites`.

**Test.** Three rows of `ResidencyTest`, which fail without the fix. An older row renamed a view by a bare name, and now gives its schema.

**The first case again.** On the real gateway and Trino both are refused, and a rename within the session's own schema runs.

**Left as it is.** The tester also saw two needless refusals: a view's rename to a name of three parts, and `EXPLAIN ANALYZE` of `ANALYZE` or `SHOW` on a restricted table.

**Since replaced.** [Each cluster now enforces the rules](../trino-residency.md), so the router no longer has this check.
