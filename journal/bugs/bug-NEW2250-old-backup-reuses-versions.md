# NEW2250. A restored backup of 0.4.0 reuses versions until its feature level rises

Status: fixed

Found by a tester that was a model, once, on real processes. A change that is made before the level has risen to 4 gets a version that was used before the restore. So a stale file can pass the check in that time. It lasts half a minute, or for as long as a node is down.

**Cause.** The jump of [SU1](bug-SU1-restore-reuses-versions.md) needs level 4, since 0.4.0 would take such a version for another cell's.

**Fix.** Below level 4, versions jump within the cell's own million, which 0.4.0 reads rightly. Each override has a band of 10,000 from 500,000 on, and a random number picks one of 5,000 places to begin in it.
A cell that has outgrown its band, or has had over 50 overrides, makes the long jump at once. Every overridden cell makes it at level 4.

| option | why not |
| --- | --- |
| Refuse changes until the level has risen | A cell that was overridden long ago could not retire the dead site that holds its level back. |
| Always make the long jump | After it, a leader of 0.4.0 would not jump at a fence, and an agent of 0.4.0 would not give up a lost version. |

**Tests.** `VersionNumbersTest.aRestoredBackupOfTheLastReleaseDoesNotGoOnFromItsVersion`, and `AmendmentTest.belowLevelFourEachRestorePassesAllEarlierVersionsHoweverManyThereAre`. The first case was run again on a real backup of 0.4.0, and the stale file gets 409.

**Cost.** A cell that was overridden under 0.4.0 jumps twice as it is upgraded. Below level 4, [two restores that nobody remembers](bug-NEW2247-second-restore-repeats-versions.md) share a version by a chance of one in 5,000 for each change.
