# NEW2263. A thread that a task has started computes on after its lease

Status: open

A developer that was a model found it while fixing [NEW2055](bug-NEW2055-script-outlives-its-lease.md), of which it is the rest.

**Cause.** `TaskWatch` counts only the time of the task's own thread, and kills only that thread's processes.
The same held for [the processes of Python code](bug-NEW2362-python-script-outlives-its-lease.md).

**Right.** What a task has started ends with its lease. Java does not say which task a thread works for: a pool that one task starts may serve others.

**An attempt that failed.** An inherited thread-local marked the threads that a task had started, and the kill interrupted them. The expected failure then passed.
But a task that was the first to use a static pool had started its thread, and the kill failed another caller's work there with `InterruptedException`. It was not kept.

**What lost,** by argument. To end the executor when such threads go on computing would also break other work under a busy shared pool, and would miss a pool that was there before.

**Expected failure.** `TaskWatchTest.aThreadThatATaskHasStartedIsStoppedWithItsLease`.
