# NEW97. Every local user could read a backup

Status: fixed

Found by a tester that was a model, on real processes. The user `nobody` read a query's label out of a backup that was taken as the runbook says.

**Cause.** `Backup.take` made its folder with the default mode.

**Fix.** Only its owner can enter it, from the moment that it is made.

**Test.** `BackupTest`.
