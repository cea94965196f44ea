# NEW3805. A thread's own `spark.tollgate.maxWaitSeconds` is ignored if the application sets one

Status: open

A tester that was a model saw it once, on real Spark. `Caller` means a thread's local properties to override the session's settings. `maxUsd` was not tried, and may behave likewise.

**Likely cause, not proved.** Spark copies a session's settings into the local properties while it runs a statement.

**To avoid it,** use `SET` in a session of the thread's own.
