# After a restore, the fourth and fifth replicas waited for a checkpoint that nobody had

Status: open

Found by a tester that was a model, on real processes. A cell of five was restored from one backup, made when it had three, of a replica that had just been refilled. It served on three voters. The other two said that every checkpoint "is too old", until the next one, after 32 MiB more of log. No decision was seen lost.

**Cause, by reading.** Ratis sends a notice with the leader's first index to a peer that it is adding. Here that is one past the checkpoint that both hold. `CheckpointKeeper.answer` accepts only a committed index that reaches the first, and otherwise wants a later checkpoint. A plain growth may meet the same, which was not tried.

**No fix was tried,** for lack of time. Accepting one index less looks enough for this case. But the leader must then name the term of the entry before its first, which it knows only if its checkpoint is just there. That needs checking for every other refill.

**Meanwhile.** Restore from the backup of a replica that was not lately refilled, which worked in the tester's control.

**Expected failure.** `RestoreTest.aCellGrowsAgainFromTheBackupOfARefilledReplica`.
