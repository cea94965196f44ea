# NEW2247. A second restore of one backup used the first one's versions again

Status: fixed

Found by a tester that was a model, on real processes. A cell was restored twice from one backup, on nodes that remembered nothing. A file that was saved after the first restore passed the check for a stale version after the second, and removed a tenant's cap.

**Cause.** [SU1](bug-SU1-restore-reuses-versions.md)'s fix picked its place in the new range by the logged date, which was still the backup's.

**Fix.** The replica draws a random number. Two such restores share a version by a chance of one in 500,000 for each change that was made after them.

**Test.** `LostCellTest.twoRestoresOfOneBackupGetDifferentVersionsThoughNoNodeRemembersTheFirst`.
