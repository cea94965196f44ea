# A follower that was elected while its disk was behind stopped the cell

Status: fixed

Found by a tester that was a model, on real processes. After a leader's crash in a busy cell with one slow disk, either the new leader never became ready, or that replica never stored an entry again.

**Cause.** The old leader's queued requests were appended after the replica had become the leader. They truncated its first entry, or broke the queue for good.

**Fix.** That of [RA1](bug-RA1-acknowledged-and-never-stored.md). There is no queue, and a candidate passes the gate's lock before it asks for a vote. As a second line, a leader that
[applies or syncs nothing](bug-D3-leader-with-hung-disk.md) makes way.

**Tests.** `AppendGateTest.electionsWaitForAnEntryThatHasPassedTheCheckOfItsTerm` and `aReplicaDoesNotStandWhileRatisCountsReplacedEntriesAsSynced`. They show that the candidate waits. That no
old entry can land afterwards is argued from Ratis's source: the term is raised before the wait, and any later append is checked against it under the lock.

**Rerun.** Both cases hold, once each.
