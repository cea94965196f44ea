# NEW150. A leader that had been added to its cell could not refill a replica

Status: fixed

Found by a developer that was a model, in a test of [NEW73](bug-NEW73-longest-backup-on-a-non-voter.md)'s fix, and then shown without that fix's part, on real replicas in one process.
A cell grew to five, one of the new replicas led, and its checkpoint dated from before the growth. An emptied founder copied that checkpoint, and never rejoined. No record was lost.

**Cause.** `CheckpointKeeper` gives Ratis the checkpoint's voters in the leader's notice. Ratis throws if they lack the leader, after it has noted that an install is under way, and does not take that note back.

**Fix.** The notice that installs names no voters. A second one gives them, under the same lock, and Ratis takes them without that check. It set them after the install before, too.

**Test.** `VotersTest.aNewcomerThatLeadsRefillsAFounderFromACheckpointOfBeforeTheGrowth`. Its first version passed without the fix, probably as the newcomer had saved a later checkpoint. It was not run on separate processes.

**What failed.** The first fix read the voters from the copy after the install had moved it. `RestoreTest.orOnOneThatTheOthersLogsDoNot` caught that.

**A lead.** That fault also lost the answer to an install. The leader's log began right after the installed checkpoint, and the follower then waited for a later checkpoint, which nobody had. A connection that breaks at that moment may do the same. A pause did: see [NEW170](bug-NEW170-pause-during-a-refill.md).
