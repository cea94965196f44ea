# OU1. A restore from a copy of the archive left the old cell running

Status: fixed

Found by a model's reading, and then run. A region was cut off with its store, and restored from a copy. Both generations then gave out the same quota.

**Cause.** The restore left its mark in whichever store it was given, and the old cell looked only in its own.

**Fix.** Replicas [note which store they read](../original-archive.md). At any other, the restore needs `--stopped-for-good CELL`. [NEW5020](bug-NEW5020-copies-that-pass-for-the-original.md) has the copies that still pass.

**Test.** `RestoreCalledOffIT`, `ArchiveGraceTest.aCopyCountsAsTheOriginalOnceEveryReplicaHasMovedToIt` and `GraceWaitTest`.

**Cost.** One small object for each replica. The word is also needed for another endpoint of the same bucket, and after a move that one replica has missed.
