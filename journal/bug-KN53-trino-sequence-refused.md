# KN53. `TABLE(sequence(...))` with no schema is refused

Status: open

Through the Trino gateway, in a session with no schema, a select from `TABLE(sequence(...))` is refused, though it is valid SQL. `system.builtin.sequence` runs.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The gateway takes a table function's name for a table's, and cannot qualify it. [NEW191](bug-NEW191-trino-sequence-without-a-schema.md) called that no bug.

**Right.** It runs. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts KN53` shows it.
