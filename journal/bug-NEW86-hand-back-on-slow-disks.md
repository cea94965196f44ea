# On slow disks a cell keeps interrupting itself to hand the lead back

Status: open

Found by a tester that was a model, on real processes. With 900 ms for each sync, and another than the preferred replica leading, the hand-back never succeeded. It was tried about every 15 s, and admissions stopped for 3.5 to 20 s at a time. No decision was lost. It is what remains of [NEW53](bug-NEW53-slow-disks-elect-nobody.md).

**Cause, from the code and the logs.** `LeaderTransfer` gives a transfer 1.5 s, and never backs off. The preferred replica has just heard from a leader, so its election gets the undoubled 1 to 1.6 s, and fails. Whoever wins then tries again.

**No fix was tried,** for lack of time. Backing off would only make the gaps rarer, and would start over with each new leader. A fix must give a hand-back's election more time, at the candidate and at its voters, without slowing a failover.

**Expected failure.** `SlowVotesTest.theyHandTheLeadBackInOneElection`. It slows only votes, and shows the failed election, not the endless repeats.
