# A deposed leader could apply its own uncommitted records

Status: fixed

Found by a model, in a run of `faults mix-five --seed 7105` on a very busy machine. A leader logged that its cell had gone back in time, though every log was whole. Its ledger had missed a whole epoch.

**Cause.** Ratis let a heartbeat pass its check against entries that were still in the follower's queue. The heartbeat raised the commit index over the replica's own old entries, before they were cut off.
Such entries could also stay on both sides of a copied checkpoint.

**Fix.** The queue is off, as for [RA1](bug-RA1-acknowledged-and-never-stored.md). An install drops what follows the checkpoint, and a start drops a log that does not lead to it.

**Tests.** `RatisInternalsTest.aHeartbeatNeverCommitsAnEntryThatIsAboutToBeReplaced`, `DeposedLeaderTest`.

**Rerun.** The seed was not run again: it showed the fault once, by timing. The first test fails with the queue on. `DeposedLeaderTest` passed on the old code in my one run, on a machine so busy that the deposed leader's log may not have outrun the
checkpoint, so I have not seen it fail myself.
