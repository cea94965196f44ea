# Replacing a missing replica lost decisions if the waiting one's disk was old

Status: open

If one replica's volume is rolled back to a snapshot, another is replaced by an empty one, the third had fallen behind, and every node has restarted, the cell serves without the decisions that only the first two had.

Found by a tester that was a model, on real processes. Its case put back a copy of the folder's files, and then replaced the missing replica, which the runbook said "risks nothing".

**Cause.** An old disk and an empty one make a majority, and only the empty one was seen.

**What is fixed.** A copy of the files in a new folder lacks [the seal](bug-OP16-emptied-folder-counts-as-sound.md), and neither has a snapshot from before a restart that another replica remembers. The cell then waits. The first case holds, once, and
`UnsoundFolderTest.aCopyOfTheFilesIsNotTakenForTheFolder` shows it. The runbook gives the condition.

**What is left.** A snapshot of the whole volume, with no restart since, keeps its inodes. The disks are then the same, byte for byte, as if that replica had simply stopped at the snapshot, and in that
case the cell must go on: only one disk was lost. So no rule can tell the two apart. The only fix is to wait for the override whenever a disk is lost and the others have restarted, which would break the
promise that a minority's loss is survived. `UnsoundFolderTest.norIsASnapshotOfItsVolume` shows it, as an expected failure.
