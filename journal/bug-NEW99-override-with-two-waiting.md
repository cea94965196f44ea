# One override does not restart a cell in which two replicas wait

Status: open

Found by a tester that was a model, on real processes, and in 00a83f6 too. Of three replicas, one stayed dark and two restarted. The override at one exited with 0, but the cell stayed down until the other had been overridden too. Nothing was lost.

**It is a bug.** The manual says that the replica goes on with those that it can reach, and one override is enough when all answer.

**Cause.** `Recovery.hasHeardEveryone` refuses for a missing replica before it looks at whether another has been overridden.

**No fix was tried,** for lack of time. Swapping the two checks is not plainly safe: a replica that restarts later, beside one that still reports the override, might skip a missing replica that the operator never gave up. The override would have to say whom it gave up, and for which processes.

**Meanwhile.** Run the override at each replica that still waits, as [the manual](../docs/storage.md#the-override) now says.

**Expected failure.** `RestoreTest.oneOverrideIsEnoughWhileTwoWaitForTheThird`.
