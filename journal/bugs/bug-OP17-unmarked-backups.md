# A cell that was restored from the first release's backups served

Status: fixed

Found by a tester that was a model, on real processes. It served with no override, and had forgotten an admission.

**Cause.** That release's backups have no mark.

**Fix.** A folder counts as sound only by [the seal](bug-OP16-emptied-folder-counts-as-sound.md). An earlier release's folder is sealed as it is found only if a replica has used it, which its `lock` shows. A backup has none, and is marked at its first start.

**Test.** `UnsoundFolderTest.norIsABackupThatHasNoMark`.

**Rerun.** The case upgrades one node at a time from the first release, which is [now refused](bug-OP14-old-release-process-counted.md). A copy keeps the backup of 0.1.0, and rolls the cluster to 00a83f6 and then to this release. It holds: the cell waits.
It holds with a backup of 00a83f6 too, and fails if the upgrade stops at 00a83f6.
