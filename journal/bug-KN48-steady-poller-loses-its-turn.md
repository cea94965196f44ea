# KN48. A steady poller can lose its turn in any pause

Status: open

A caller polls a waiting query in runs of requests that last longer than the pauses between them. Room that comes late in any pause can go to a later query.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** `Attendance` lets the remembered pause fade while the caller polls. It is the rest of [NEW77](bug-NEW77-poll-of-three-requests.md).

**Right.** A steady poller can miss a turn only in its first pause. No fix was tried.

**Expected failure.** `PausingCallersTest.aSteadyPollerWhosePollsOutlastItsPausesKeepsItsTurn` reproduces it in virtual time. It was not run on real processes.
