# KN10. A frozen Spark driver's tasks ran on past the lease

Status: fixed

A reviewer that was a model found it by reading. It is the rest of [SP10](bug-SP10-task-outlives-its-lease.md). A cancelled task in one long call did so too, since its lease was released after 10 s.

**Cause.** Only the driver stopped tasks, and only by a flag that the task had to look at.

**Fix.** Each task travels with its lease's remaining time, and the executor asks the driver for more twice a second. When the time is up, the executor kills and interrupts the task. If that uses 5 s more of a core, the executor halts. A cancelled statement keeps its lease until its last task has ended.

To halt for any task that does not end lost: one that waits on a frozen relay's socket uses no core, and would have cost its executor.

**Cost.** A task that heeds nothing has its core for up to 5 s after the kill, and then takes its executor's caches with it. A lease with a task on a silent host is kept until Spark gives the host up.

**Test.** `TaskWatchTest`. The halt was run on real processes only.
