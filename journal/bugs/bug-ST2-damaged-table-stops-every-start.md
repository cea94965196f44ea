# One flipped bit in a table of IDs ended the replica at every start

Status: fixed

Found by a tester that was a model, on real processes.

**Cause.** A start leaves tables to the scrub. But RocksDB reads their filters as it opens, and failed before the scrub existed.

**Fix.** If the history does not open for damage, the same start reads every table, sets the damaged checkpoints aside, and opens again. A bad block that ends a running replica
could likewise be read again after each start, so it leaves a mark, and the next start does the same.

**Test.** `DamageTest.aTableThatKeepsTheHistoryFromOpeningIsSetAside` and `aBadBlockEndsItsReplicaOnlyOnce`.

**Cost.** That start reads the whole history, and the folder is unsealed until it has caught up.
