# Each stopped backup left a partial copy, and hard links in the replica's folder

Status: fixed

Found by a tester that was a model, on real processes.

**Cause.** Only a `finally` deleted them, and each run had new random names.

**Fix.** Backups of one folder take turns, by `backup.lock`. That file names the partial copy, so the next backup deletes it and the links, whatever its own target. A shutdown hook would have missed SIGKILL.

**Test.** `BackupLockTest`.

**Cost.** A second backup of one replica waits for the first.
