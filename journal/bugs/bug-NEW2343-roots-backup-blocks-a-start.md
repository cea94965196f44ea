# NEW2343. After root's backup was interrupted, the replica could not start again

Status: fixed

Found by a tester that was a model, on real processes. Each start ended with an `AccessDeniedException`.

**Cause.** The backup's links in `scratch/` were root's, and a start had to delete them.

**Fix.** A start logs those that it cannot delete, and goes on. Root's next backup deletes them. A backup now unpacks RocksDB's library among its links too, and not in a second folder.

**Test.** `DataFolderTest.aBackupsLinksThatCannotBeDeletedDoNotPreventAStart`. The first case was run again, and holds.
