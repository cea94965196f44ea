# ST2. One flipped bit in a table of IDs ends the replica at every start

Status: open

A stopped follower has one bit flipped in the filter of its table of IDs. Beside two sound replicas, each of six starts ends with "block checksum mismatch". It stays down until an operator empties its folder.

**Found by** a tester that was a model, on real processes.

**Cause.** `Checkpoint` passes over tables at a start, and `HistoryCheck` lets a bad filter pass. `EventTables` then reads the filter as it opens, before the scrub that would repair it exists.

**Right.** One exit at most. The next start repairs the checkpoint or sets it aside. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts ST2`. That script has not yet been seen to show it in its present form.
