# One override did not restart a cell in which two replicas waited

Status: fixed

Found by a tester that was a model, on real processes, and in 00a83f6 too. Of three replicas, one stayed dark and two restarted. The override at one exited with 0, but the cell stayed down until the other had been overridden too. Nothing was lost.

**Cause.** `Recovery` refused for a missing replica before it looked at whether another had been overridden. By reading, a replica on a backup also went on waiting for silent witnesses.

**Fix.** Until the cell has a leader, an overridden replica reports which processes answered at the override. Each of those then waits only for the rest of them, and for no witness. That still holds after it has set a foreign folder aside. The field is optional, so a replica of the last release skips it, and needs an override of its own.

**Set aside.** Swapping the two checks. A replica that starts later, beside one that still reports the override, would skip a missing replica, though the operator never gave up what those two share.

**Tests.** `RestoreTest.oneOverrideIsEnoughWhileTwoWaitForTheThird` and `andWhileThreeOnBackupsWaitForTwo` failed without the fix. `aReplicaThatStartsAfterAnOverrideStillWaits` guards its limit.

**Rerun.** It holds, once: the cell is ready 5 s after one override, with its admission.
