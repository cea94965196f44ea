# A second at the thread limit left a sound cell with no leader, and no node exited

Status: fixed

Found by a model's review, and shown on real processes. Both followers could start no thread as their leader died. They logged nothing, and never held an election again.

**Cause.** The process ended only at an `Error` that reached the top of a thread. Executors and futures store what a task throws, and Ratis, Netty and Vert.x log it and run on.

**Fix.** A node's log ends the process after any warning that bears an `Error` (`FatalErrorLog`), which covers each library's own handlers at once. Where nothing was logged, it now is: in chores and scheduled tasks,
in calls into Ratis and their futures, and when a replica's thread cannot start. The Trino router ends likewise. A repeated task also outlives an exception now.

A `StackOverflowError` that a request's handler has caught ends nothing, since a user's input could cause one at every node. In a chore, or at the top of a thread, it does.

`-XX:AbortVMOnException` was considered. It sees every throw, but ends in a crash report, and only for processes that our launcher starts.

**Tests.** `FatalErrorsTest`, `HalfAliveTest.anErrorInAChoreStopsTheReplica`.

**Cost.** A node restarts where it might have lost only one request.
