# NEW38. A backup from between two restores is trusted

Status: open

Found by a tester that was a model, on real processes.

A sole cell was restored twice from one backup. One replica was then restored from a backup taken between the two. It led, an admitted ID read 404, and its site was
given out again. Seen once: if that backup has a later term, both sound replicas exit instead.

**Cause.** `Witnesses.termAfterLoss` takes the next block of terms after what is known. With the agents restarted, both overrides took the same block, so Raft took the given-up entries for the
cell's own. The terms' stamps differ, but replicas compare only their numbers. NEW22's fix assumed that a block never recurs.

**Not tried.** Comparing the stamps in `Terms` at a start, or a block that cannot recur.

**Expected failure.** `testing/bugs/second_restore.py`.
