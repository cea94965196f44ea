# NEW190. Some of Trino's filters and masks escaped the router

Status: fixed

**Found by.** The model that fixed [NEW82](bug-NEW82-trino-row-filters-and-masks.md), by reading its own change.

**How it showed.** The router's probes missed a filter or mask that reads a table with `allowed_sites`, if:

1. It depends on how the analyst signed in, such as on groups from a token. The probe impersonated her, and the router never has her credentials.
2. It is on a `system` or `information_schema` table, which were not probed. On the real gateway and Trino, a filter on `system.runtime.nodes` read a table of iad's at fra.
3. It is a mask that reads through a connector's table function, the analyst is denied another column, and she renames the columns with `FROM t AS x(a, b)`.

**Cause.** The router inferred what Trino would read.

**Fix.** [Each cluster enforces the rules](../trino-residency.md), and the router sends nothing to one that does not. The probes of filters and masks are deleted.

**Test.** `AccessChecksTest` and `RulesCheckTest`. On real servers, `TrinoResidencyTrial` has all three kinds, the first with a signed OAuth 2 token.
