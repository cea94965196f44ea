# A cell that was restored from the first release's backups served

Status: fixed

Found by a tester that was a model, on real processes. It served with no override, and had forgotten an admission.

**Cause.** That release's backups have no mark.

**Fix.** A folder counts as sound only by [the seal](bug-OP16-emptied-folder-counts-as-sound.md). An earlier release's folder is sealed as it is found only if a replica has used it, which its `lock` shows. A backup has none, and is marked at its first start.

**Test.** `UnsoundFolderTest.norIsABackupThatHasNoMark`.

**Rerun.** The case upgrades one node at a time from the first release, which is [now refused](bug-OP14-old-release-process-counted.md). With every node stopped for the upgrade instead, it holds, once: the cell waits.
