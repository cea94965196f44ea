# NEW124: a replica said that it was ready before it had sealed its folder

Status: fixed

**Found by** `LostCellTest.aCellOfBackupsWaitsForTheOperator`, which failed twice on a busy machine. A restored cell was ready, was restarted, and elected no leader.

**How it was repeated.** Those runs kept no log. The same steps passed 144 times, some with slow syncs or starved of CPU, but a few stopped with one folder still marked as a backup.
With two backups shorter than the third, 3 of 55 runs stopped with two marked, and the cell then waited for a second override. That this is what the two failures met is an inference.

**Cause.** A replica seals its folder in a step of its own, some syncs after it has caught up. `/health` said that it was ready in between, so `roll` or an operator could restart it.

**Fix.** It is ready only once that step is done. It votes and answers as before.

**Test.** `LostCellTest.aRestoredReplicaIsReadyOnlyOnceARestartWouldNotTakeItForABackup`, which failed before the fix. The older test is unchanged.
