# A backup succeeded although damage in the open log file had cost it most decisions

Status: fixed

Found by a tester that was a model, on real processes. One bit was flipped at a follower. It reported no damage, and its backup lacked 30 of 40 decisions.

**Cause.** A bad record in the open segment looks like a write under way, so neither the scrub nor the backup read that segment.

**Fix.** A backup must reach the entry that the seal names as synced. The scrub reads the open segment up to what is synced and committed. Ratis cannot purge an open segment, so a replica that finds damage there opens a new term,
which closes it, and then repairs it like any other. To exit instead would have cost the folder its seal.

**Tests.** `BackupTest.damageInTheOpenSegmentFailsABackup`, `DamageTest.aRunningReplicaRepairsItsOpenSegment`.

**Cost.** One election for each such repair. The scrub reads one more file at each step, within the same twentieth of a core.
