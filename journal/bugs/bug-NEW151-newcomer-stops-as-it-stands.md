# NEW151. A replica that restarted in the middle of its own addition could stop

Status: fixed

Found by a developer that was a model, when a test of [NEW73](bug-NEW73-longest-backup-on-a-non-voter.md) failed once in ten runs. The newcomer stopped with "is not in [RUNNING]", and the cell could not finish growing. No record was lost.

**Cause.** Its log ended with the old and the new voters together. It counted itself a voter, and stood. But Ratis starts only a replica that is in both sets, and throws at the order to stand.

**Fix.** A replica that Ratis has not started does not stand. If it has the longest log, the voters copy that.

**Test.** `VotersTest.theFoundersGoOnThoughANewcomerHasTheLongestLog`. Without the fix it fails only in those runs in which the newcomer stands first. It was not run on separate processes.
