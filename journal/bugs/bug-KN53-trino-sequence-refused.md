# KN53. `TABLE(sequence(...))` with no schema is refused

Status: fixed

Through the Trino gateway, in a session with no schema, a select from `TABLE(sequence(...))` is refused, though it is valid SQL. `system.builtin.sequence` runs.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The gateway takes a table function's name for a table's, and cannot qualify it. [NEW191](bug-NEW191-trino-sequence-without-a-schema.md) called that no bug.

**Fix.** If a statement calls `sequence` or `exclude_columns` by its short name, the router finds its tables itself, in `Relations`, and ignores the gateway's list. The gateway has parsed the SQL by then, so it is valid.
That also serves a session whose schema the catalog lacks. It was once too risky, but the clusters now enforce residency, so a missed name cannot leak.

**Test.** `RoutingByAllowedSitesTest.aBuiltInTableFunctionNeedsNoSchema`.
