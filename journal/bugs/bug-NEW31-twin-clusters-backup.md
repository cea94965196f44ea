# A backup of another cluster with the same topology was accepted

Status: fixed

Found by a tester that was a model, on real processes. One replica was restored from a trial cluster's backup. It took over as the leader, an admitted ID was 404, and its cores were given out again.

**Cause.** Nothing was unique to one founding. Both logs had term 1, so Raft took the foreign entries for its own.

**Fix.** A cell's **origin** is the [stamp](bug-J2-late-witness.md) of the first batch that leaves its ledger at feature level 2. That batch is committed, so every replica finds the same, in a new cell and
in an upgraded one. Folders and backups keep it. Replicas of different origins do not hear each other, and one that starts beside a running replica of another origin exits.

A backup from before level 2 has no origin, so another cluster's is still taken. Nothing in it tells whose it is.

**Test.** `FoundingTest.aBackupOfAnotherClusterThatWasFoundedAlikeIsRefused`.

**Rerun.** It holds, once: the replica exits. An earlier run was spoilt by an election, before the backup was restored. I did not run the test on the old code.
