# A copy that was put back in place kept its seal

Status: fixed

Found by a tester that was a model, on real processes. Every folder was rolled back with `rsync --delete`, and every node restarted. The cell served, and had forgotten an admission.

**Cause.** The [seal](bug-OP16-emptied-folder-counts-as-sound.md) named five inodes that never change.

**Fix.** The seal names the change time of one of two small files. No program can set that time. At each start and stop, and each second in which the log grows, the seal moves to the other file and changes the first. So an
older seal names a time that can never come back, however the files are put back. The seal also holds [the log's length](bug-NEW37-open-segment-damage-keeps-the-seal.md), which exposes a log that is put back alone.

A copy from the last second before a kill can still hold, if it is written over the same inodes and equal files are skipped. It is then as a snapshot, which [other nodes expose](bug-OP18-old-disk-beside-an-empty-one.md).

| option | why not |
| --- | --- |
| Name the open segment's inode | `cp` and `rsync --inplace` keep it, and ext4 gives a freed number out again at once. |
| The change time of the seal itself | Its data and its inode reach the disk apart, so a power loss would break it. |
| A new file at each step | Files that vanish make a copy of a running folder fail. |

Change times were turned down before, since Kubernetes changes every file's group at each mount. The manifests set `fsGroupChangePolicy: OnRootMismatch`, so it does not. I ran no Kubernetes.

**A folder with no seal file** was sealed as it was found, as an earlier release's. Now that needs it to lack `founding.json` too. A copy from before the upgrade is then unsealed by any replica that has seen this
release start under that name. If all the folders are such copies, they are just what a cluster of the last release looks like when it is stopped for its upgrade, and only witnesses can tell. Such a folder also
stores no founding topology, so its first start cannot check [that](bug-RA6-another-founding.md), except against replicas that are upgraded already.

**Tests.** `UnsoundFolderTest.norIsOneThatIsWrittenBackOverTheSameFiles`, `SealTest`.

**Rerun.** It holds: the cell waits.

**Cost.** Two small syncs a second, off the commit's path. `chown -R`, `chmod -R` or a relabelling unseals a stopped replica's folder, so doing it to most of a cell at once needs the override.
