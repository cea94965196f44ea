# BK5. A replica is ready and elected before it has applied its log

Status: fixed

**Found by** a model, on real processes of 0.6.0. A cell had 250,000 leases. A follower was restarted, and the leader was killed as soon as the follower's `/health` was 200.
The restarted replica stood after 0.2 s, won, and led 11 s later. Queries waited 10.4 to 13 s, and a lease of 5 s was lost.

**Cause.** "Caught up" meant that the log reached the restart rule's floor. That is enough to vote safely, but says nothing of the ledger, which was still at the last checkpoint.
Readiness and the order of candidates went by that alone. Hand-overs allowed 100 unapplied entries, each of which may hold thousands of queries.

**Fix.** `ApplyLag` knows two things: whether the ledger has reached the log that the replica had when it first heard a leader, and for how long the oldest unapplied entry has been committed.

| the replica | `/health` | hand-over and hand-back | election |
| --- | --- | --- | --- |
| is still replaying | 503 | passed over | waits 3 s, if one that is not behind might win |
| lags by over 0.5 s | 200 | passed over | the same |
| lags by over 2 s | 503 | passed over | the same |

Polls carry one new field, `behind`. Older replicas skip it and send none, and between them and a newer one the ranks decide as before. The restart rule is untouched: who may vote or stand has not changed, only when it stands.

**Tests.** `UnappliedLogTest` holds a real replica's ledger still, after a restart and while it runs. `ApplyLagTest` has the rule.
`RestoreTest.aReplicaThatStartsAfterAnOverrideStillWaits` waited for a replica with no leader to be ready, and now waits for it to say that it lacks only a leader.

**Run again,** on four cores of a busy machine, with only the quick compiler. The longest wait was 10.6 s before, and 2.0 s after, of which 0.8 s was a full collection. A second run took 1.1 s. The lease was kept in both.

**Cost.** The restarted replica was ready after 15 s, and not 5.6 s, so a rolling restart of such a cell takes longer. A replica that has had no leader since it started is not `replica_caught_up`.

**A wrong guess.** That it would be enough to elect the other follower. In a cell of three, the winner still waits for the replaying replica, to compare their ledgers: [NEW5380](bug-NEW5380-a-new-leader-waits-for-a-replay.md).
So it is the readiness that cures the case above. The order of candidates matters where a majority has applied its log: in a cell of five, or when the old leader still runs.
