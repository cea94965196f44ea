# After a restore, the fourth and fifth replicas waited for a checkpoint that nobody had

Status: fixed

Found by a tester that was a model, on real processes. A cell of five was restored from one backup, made when it had three, of a replica that had just been refilled. It served on three voters. The other two said that every checkpoint "is too old", until the next one, after 32 MiB more of log. No decision was seen lost.

**Cause.** Ratis sends a notice with the leader's first index to a peer that it is adding. Here that is one past the checkpoint that both hold. `CheckpointKeeper.answer` accepted only a committed index that reaches the first, and otherwise wanted a later checkpoint.

**Fix.** A replica that is one entry short tells the leader how far it has committed, and looks for a later checkpoint all the same. A leader whose checkpoint is just there knows that entry's term, and sends its log. Any other leader has a later checkpoint, and goes on sending notices until that is copied.

**Set aside.** Accepting one index less, and copying nothing. The second kind of leader would then never feed the replica.

**Tests.** `RestoreTest.aCellGrowsAgainFromTheBackupOfARefilledReplica` failed without the fix. `suchABackupIsRefilledOnceTheOthersHaveALaterCheckpoint` has the second kind of leader. Its first version restored a voter, which got no notice, since its log reached into the leader's.

**Rerun.** It holds, once: all five are ready 4 s after the override.

**Wider than was thought.** Another tester met it whenever the voters [copied a non-voter's checkpoint](bug-NEW73-longest-backup-on-a-non-voter.md) at an override, and [after a pause](bug-NEW170-pause-during-a-refill.md). With the fix, that tester's five mixes of backups all became ready, with their decisions, in one run.
