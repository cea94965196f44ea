# NEW3805. A thread's own `spark.tollgate.maxWaitSeconds` is ignored if the application sets one

Status: fixed

A tester that was a model saw it on real Spark. `CallerTest` shows the same for `maxUsd`, and for a setting of the session's.
The statement ran on its session's terms, so it could pass a thread's lower `maxUsd`, but never the application's. A thread could never choose its tenant.

**Cause.** `SQLExecution.withSQLConfPropagated` overwrites a thread's local properties with all of its session's `spark.*` settings while a statement runs, and a session begins with the application's. The old values are in a local variable of Spark's.
No extension is called between an action and that.

**Fix.** No page, of 0.5.0 or since, had promised that a local property counts. A statement is now refused when it is analyzed, if its thread has a `spark.tollgate` property that differs from its session's setting. The message says to use `SET` in a session of the thread's own.
A property that the session does not set counts as before.

**What cannot be seen.** A property that is set after a DataFrame was made, and before an action on that same DataFrame, or inside another statement. The session's setting then holds, as in Spark itself. Shadow mode does not report this refusal.

| option that lost, by argument | why |
| --- | --- |
| Note the thread's values at analysis, and use them later. | The thread may change them before the action, and another thread may run it. The note would be a guess. |
| Take the application's settings out of each session. | `spark.conf.get` would lose them, and a `SET` would still hide a property. |
| Replace Spark's store of local properties by reflection. | It could not always tell Spark's writes from the user's. |
| Refuse every such property. | It would break programs that work, and see no more. |
