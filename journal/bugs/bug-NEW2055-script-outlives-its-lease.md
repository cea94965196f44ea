# NEW2055. A TRANSFORM script computes on after its lease has ended

Status: fixed

A tester that was a model found it on real processes. It is the rest of [KN10](bug-KN10-frozen-drivers-tasks-run-on.md). Another query had the site's cores, and the script still ran there 25 s later.

**Cause.** `TaskWatch` counts only the task's own thread, which waits on the script's pipe. `rdd.pipe` and a UDF with threads of its own should do the same.

**Fix.** Linux lists each thread's children. `TaskWatch` notes those of a task's thread, and their descendants, and kills them when the task is killed, for its lease or by a cancellation.
Python's and R's shared workers are left to Spark. A UDF's own threads are [NEW2263](bug-NEW2263-tasks-threads-outlive-its-lease.md).

**Tests.** `TaskWatchTest.aProcessThatATaskHasStartedEndsWithItsLease` and `aCancelledTaskLeavesNoProcessThoughItsOwnThreadEnds`.
