# NEW2248. During an upgrade, a backup of a replica that was behind said "Saved"

Status: fixed

Found by a tester that was a model, on real processes. This release's `replica backup` of a paused replica of 0.4.0 exited with 0, and lacked an acknowledged admission.

**Cause.** 0.4.0 cannot be asked whether it has caught up, and `CatchUpOrder.give` then returned in silence.

**Fix.** The command fails, and names the ways to get a backup.

**Test.** `BackupTest.aRunningReplicaOfTheLastReleaseIsNotTakenToHaveCaughtUp`.

**Cost.** A scheduled backup fails between the unpacking of this release and its replica's restart.
