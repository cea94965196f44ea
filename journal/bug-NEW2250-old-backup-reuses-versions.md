# NEW2250. A restored backup of 0.4.0 reuses versions until its feature level rises

Status: open

Found by a tester that was a model, once, on real processes. A change that is made before the level has risen to 4 gets a version that was used before the restore. So a stale file can pass the check in that time. It lasts half a minute, or for as long as a node is down.

**Cause.** The jump of [SU1](bug-SU1-restore-reuses-versions.md) needs level 4, since 0.4.0 would take such a version for another cell's.

**Left to try.** Refuse changes after an override until the level has risen. But a cell that was overridden long ago could then not retire the dead site that holds its level back.

**Expected failure.** `VersionNumbersTest.aRestoredBackupOfTheLastReleaseDoesNotGoOnFromItsVersion`.
