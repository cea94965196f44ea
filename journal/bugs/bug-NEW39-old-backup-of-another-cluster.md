# Another cluster's backup from before the upgrade was trusted

Status: fixed

Found by a tester that was a model, on real processes. Two clusters of the last release had one topology. One was upgraded, and a replica of it was restored from the other's backup. It led, and an admitted ID read 404.

**Cause.** NEW31's fix compares origins, which are set at feature level 2, and passed a folder that has none.

**Fix.** [NEW38's](bug-NEW38-backup-between-two-restores.md). The last release logged the stamps too, so they are read from the backup's log. If nobody knows them, the replica is refilled.

**Test.** The second half of `FoundingTest.aBackupOfAnotherClusterThatWasFoundedAlikeIsRefused`.

**Rerun.** It holds: the admission is kept.
