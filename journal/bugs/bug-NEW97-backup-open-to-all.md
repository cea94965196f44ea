# Every local user could read a backup

Status: fixed

Found by a tester that was a model, on real processes. It took a backup as the runbook says, with umask 022, and the user `nobody` read a query's label from it.

**Cause.** `Backup.take` made its folder with the default mode.

**Fix.** The folder has mode 700 from the moment that it is made, like a data folder. The runbook's `cp -a` keeps that in a restore.

**Test.** `BackupTest.aBackupIsClosedToOtherUsers` fails without it.

**Limit.** Earlier backups, and folders restored from them, keep their mode until `chmod 700`. A job that copies backups away must run as their owner or as root.
