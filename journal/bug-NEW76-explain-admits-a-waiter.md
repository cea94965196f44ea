# `tollgate explain ID` admits an abandoned waiter

Status: open

A waiter's caller left, room came, and the wait ended. `explain` then admitted and billed the query, though it is said to reserve nothing. This can happen for `lease_s` after the wait.

**Found by** a tester that was a model, on real processes.

**Cause.** `explain` reads the record with `GET`, and since [Q4's fix](bug-Q4-ghost-waiters.md) every read asks for a waiting query.

**Fix.** None was tried, for lack of time. A poller's read must still admit, so `explain` needs a read that does not ask.

**Test.** `GhostWaitersTest.explainingAnAbandonedQueryDoesNotAdmitIt`, expected to fail. It sends the leader the read that `explain` causes, so a fix must change that request in the test too.
