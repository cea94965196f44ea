# NEW2263. A thread that a task has started computes on after its lease

Status: open

A developer that was a model found it while fixing [NEW2055](bug-NEW2055-script-outlives-its-lease.md), of which it is the rest.

**Cause.** `TaskWatch` counts only the time of the task's own thread, and kills only that thread's processes.
The same held for [the processes of Python code](bug-NEW2362-python-script-outlives-its-lease.md).

**Right.** What a task has started ends with its lease. Java does not say which task a thread works for: a pool that one task starts may serve others.

**What lost,** by argument. An inherited thread-local shows which task started a thread, but Spark and Hadoop start their shared threads from tasks too, so to interrupt those would break other work.
To end the executor when such threads go on computing would do the same under a busy shared pool, and would miss a pool that was there before. Neither was built.

**Expected failure.** `TaskWatchTest.aThreadThatATaskHasStartedIsStoppedWithItsLease`.
