# `replica backup` said "Saved" for a replica that had none of the cell's records

Status: fixed

Found by a tester that was a model, on real processes. A replica was emptied, and backed up before it was refilled. After a restore, an admitted query got 404.

**Cause.** A backup checked only that its files were readable.

**Fix.** The folder must be sealed. That alone would still pass a replica that is cut off, or behind after a restart. So the command also waits for the running replica to say that it has applied all that a majority had logged
when the command began (`CatchUpOrder`).

A stopped replica's sealed folder is saved as it stands, and the command says that the replica is not running. A running replica of 0.4.0 cannot be asked, so [it is refused](bug-NEW2248-backup-of-an-older-replica.md).

**Tests.** `BackupTest.aReplicaThatHasYetToBeRefilledIsNotBackedUp` and `aSealedReplicaIsBackedUpOnlyOnceItHasWhatItsCellHasAcknowledged`.

**Cost.** About half a second for each backup. The survivor of a cell that has lost its majority must be stopped before it can be backed up.

**Cost in formats.** A backup of a running replica writes an order into its data folder, which 0.4.0 does not take.
