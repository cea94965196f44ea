# NEW5020. Two kinds of copy pass for the original archive

Status: open

Found by a model's reading. It is what the fix of [OU1](bug-OU1-restore-from-a-copy.md) left. A restore from such a copy does not stop a cell that is only cut off.

**Cause.** Replicas cannot write to a store that they have left, so its notes still name it. A copy that is given the original's host name, or a copy of a whole volume with its inodes, has the same place as the original.

**To try.** Let `configure` mark the old store when it changes the URL. That needs the old store to be up, and does not cover the second kind, where nothing in the store differs.

**Test.** `ArchiveGraceTest.theStoreThatACellHasLeftNoLongerCountsAsTheOriginal`, a known bug.
