# NEW191. `TABLE(sequence(...))` is refused in a session with no schema

Status: fixed

**Found by.** A tester that was a model, as a lead.

**How it showed.** On the real gateway: "The gateway cannot read the SQL: Name not fully qualified". In a schema that the catalog lacks, the router says that it does not know where `sequence` is kept.

**Cause.** The gateway takes a table function's name for a table's, and reports an error if it cannot qualify it. Its list of tables cannot then be trusted, so to go on would be a guess.

**What changed.** The refusal and the manual name the cure, `system.builtin.sequence`, which ran on real servers with no schema and with an unknown one.

**Later.** It was a bug after all, and is fixed as [KN53](bug-KN53-trino-sequence-refused.md).
