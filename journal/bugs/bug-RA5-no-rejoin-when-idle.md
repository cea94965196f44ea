# A restarted replica did not rejoin an idle cell of five with one down

Status: fixed

Found by a tester that was a model, on real processes. It said for the 90 s watched that it must hear from a leader and two more, though they answered.

**Cause.** It waits for an entry that was written after its start, and an idle leader writes none.

**Fix.** A leader that sees a replica starting writes one.

**Test.** `FiveReplicasTest.aRestartedReplicaRejoinsAnIdleCellWhileAnotherIsDown`.

**Rerun.** It holds, once.
