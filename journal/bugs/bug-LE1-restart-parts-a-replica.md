# LE1. After a restart, a replica parted from the others, and an acknowledged admission was lost

Status: fixed

Found by a tester that was a model. A replacement came on to its quota's standing share at a renewal, and a follower then restarted. When the quota's owner was away, the other replicas ended a lease
and gave its cores to a new query. The restarted one did neither. Once it led, that query was 404, and 150 of 100 cores were acknowledged.

**Cause.** The renewal did not tell the line of replacements what its latest query now rested on. So a running ledger counted 15 + 25 cores on the share, and a restored one, which works that out anew, counted 25.

**Fix.** From `Capability.SHARES_BY_LINE` on, a renewal uses the code that an admission does. The record that raises the level counts every line anew.
Below that level the old count stays, since replicas of 0.4.0 apply the same log, and a snapshot now stores it (`staleShares`), so a restart changes nothing.
A checkpoint of 0.4.0 lacks that field, so the upgrade's own restart can still part a replica. [The comparison of ledgers](../replicas-compare-ledgers.md) repairs that. For when every replica would part alike, see [NEW2007](bug-NEW2007-upgrade-parts-every-replica-alike.md).

**What lost.** The one-line fix at every level parted from the older release in 4 of 637 random logs. Fixing only level 4 would have left the bug to every cluster whose level is held back by a node that is down.

**Test.** `SharesOfALineTest`. For the whole kind, `RandomLogsTest` and the simulation's `ReplicasAgree`. The simulation had missed it because a cell there had one ledger, and either count is safe by itself.

**Run again.** The first case waits for a lease to expire that now rightly rests on the share, so it cannot set up. With that wait changed to take either outcome, it held on real processes: the restarted follower led, and kept the admission and every event.

**Cost in formats.** A snapshot has an optional field for each replaced lease, which 0.4.0 skips.
