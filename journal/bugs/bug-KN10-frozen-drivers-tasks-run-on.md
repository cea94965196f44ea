# KN10. A frozen Spark driver's tasks ran on past the lease

Status: fixed

A reviewer that was a model found it by reading. It is the rest of [SP10](bug-SP10-task-outlives-its-lease.md). A cancelled task in one long call did so too, since its lease was released after 10 s.

**Cause.** Only the driver stopped tasks, and only by a flag that the task had to look at.

**Fix.** Each task travels with its lease's remaining time, and the executor asks the driver for more twice a second. When the time is up, the executor kills and interrupts the task. If that goes on computing, the executor halts: within the lease's last second if the driver is silent, and after 5 s if the driver says that the lease has ended, since its other statements live on. A cancelled statement keeps its lease until its last task has ended.

To halt for any task that does not end lost: one that waits on a frozen relay's socket uses no core, and would have cost its executor.

**Cost.** A task that heeds nothing takes its executor's caches with it, and after `tollgate cancel` has its core for 5 s more. A lease with a task on a silent host is kept until Spark gives the host up.

**Test.** `TaskWatchTest`. The halt was run on real processes only.
