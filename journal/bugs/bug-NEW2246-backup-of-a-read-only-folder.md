# NEW2246. A read-only folder could not be backed up

Status: fixed

Suspected by a model's reading, and shown on real processes. A stopped replica's volume is read-only, as after a disk fault. `replica backup` exited with "backup.lock: Read-only file system".

**Cause.** A backup kept its lock, its links and RocksDB's library in the replica's folder.

**Fix.** If no replica runs and the folder cannot be written, its files are copied directly, and checked as usual.

**Test.** `BackupTest.aReadOnlyFolderIsBackedUpWithoutAWriteToIt` checks the copying, and fails if that goes the old way. The command itself was run on a read-only mount, before and after the fix.
