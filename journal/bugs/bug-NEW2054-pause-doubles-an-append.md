# NEW2054. A driver's pause that its lease survived killed tasks, and doubled a JDBC append

Status: fixed

A tester that was a model found it on real processes. [KN10](bug-KN10-frozen-drivers-tasks-run-on.md)'s fix had caused it. After a pause of 17 s in a lease of 30, an append of 100 rows succeeded with 200.

**Cause.** The executor counted the time left from its question, which had waited out the pause, and so lowered a valid promise. The killed task committed all the same, and Spark ran it again.

**Fix.** Only the lease's end takes back a promise. Once an executor has killed a task, no other starts under that lease, and the statement takes it for lost.

**Tests.** `TaskWatchTest.aSlowAnswerTakesBackNoEarlierPromise` and `aTaskThatItsExecutorHasStoppedIsNotRunAgainThoughTheLeaseIsHeld`.
The first case was run again on real processes, and each of five appends added its 100 rows once.
