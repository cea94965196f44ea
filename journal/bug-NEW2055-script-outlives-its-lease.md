# NEW2055. A TRANSFORM script computes on after its lease has ended

Status: open

A tester that was a model found it on real processes. It is the rest of [KN10](bug-KN10-frozen-drivers-tasks-run-on.md). Another query had the site's cores, and the script still ran there 25 s later.

**Cause.** `TaskWatch` counts only the task's own thread, which waits on the script's pipe. `rdd.pipe` and a UDF with threads of its own should do the same.

**Right.** What a task has started ends with its lease. No fix was tried.

**Expected failure.** `TaskWatchTest.aProcessThatATaskHasStartedEndsWithItsLease`.
