# NEW2284. `what-if` on a history says that a new default wait gains nothing

Status: fixed

With `default_max_wait_s: 60`, `what-if --edited` gave 80% refused, before and after. The cluster refused none after that edit.

**Found by** a tester that was a model, on real processes.

**Cause.** FI3's fix gave every retryable refusal a wait of 1 ms, even one that had no wait to use up.

**Fix.** Only a query that has a wait, of its own or by the cluster's present topology, is marked so. [NEW2286](bug-NEW2286-longer-default-wait.md) is the rest.

**Test.** `HistoryImportTest.aRefusedQueryThatHadNoWaitMayStillBeGivenADefault`.
