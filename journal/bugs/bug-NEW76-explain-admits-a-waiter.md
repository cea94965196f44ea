# `tollgate explain ID` admits an abandoned waiter

Status: fixed

A waiter's caller left, room came, and the wait ended. `explain` then admitted and billed the query, though it is said to reserve nothing. This can happen for `lease_s` after the wait.

**Found by** a tester that was a model, on real processes.

**Cause.** `explain` read the record with `GET`, and since [Q4's fix](bug-Q4-ghost-waiters.md) every read asked for a waiting query.

**Fix.** `GET` takes `peek=true`, which reads the record and does not ask. `explain` sends it, and so do `status ID` and the web page, which had the same fault. Lists and `/query` never asked.
It travels as an optional field of `Request.Get`, so it needs no feature level.

**Cost.** A script that polls a waiter only with `tollgate status` no longer keeps its turn. A node of the last release refuses the parameter, and the commands then read plainly, which asks if the leader is already upgraded.

**Test.** `GhostWaitersTest.explainingAnAbandonedQueryDoesNotAdmitIt`, which now sends the new read, and `anOnlookerKeepsNoPlaceForAGhost`.
