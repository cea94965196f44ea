# NEW2007. The upgrade's own restarts can lose an admission by LE1

Status: fixed

Found by a tester that was a model. Three replicas of 0.4.0 had [LE1](bug-LE1-restart-parts-a-replica.md)'s stale count, and the quota's owner was down. They admitted a query into the room of a lapsed lease,
and were upgraded one by one. That query was then 404, and 150 of 100 cores were acknowledged. Restarting them on 0.4.0 would have done the same.

**Cause.** A checkpoint of 0.4.0 lacks that count. So each replica refuses the logged admission when it applies the log again. Their digests agree, and the one right ledger had none.
It takes a loan that has lapsed since the last checkpoint, or lapses during the upgrade.

**Fix.** Below level 4, a replica that loads a checkpoint with such a line also keeps `OtherReadings`: a ledger for each count that the checkpoint may stand for. They apply every batch beside its own, in the old log and then from the old leader.
If one takes a record that the replica refuses, the replica applies the log again from that reading. A reading goes when it refuses what the replica takes, or has come to the same state. All go once this replica leads, must take a checkpoint, or has applied 2 million records.

**What lost.** A trial of the log at the start alone misses a loan that lapses during the upgrade. Ending the doubtful lease only when an admission needs its room is simpler, but gives the events other numbers than clients have read.

**Cost.** Up to 15 more ledgers, of 10,000 leases in all or one whole copy, and no checkpoint meanwhile. It takes a replacement whose old query is not yet completed, both on a borrowed quota's share.

**Test.** `OldCheckpointReadingTest`, on a real log. For more lines than those ledgers cover, and for what is left, see [NEW2200](bug-NEW2200-lapsed-lease-comes-back.md).

**Run again.** The first case holds on real processes.

**Since then,** [the migration](../old-data-migrates-once.md) has replaced the readings and their tests.
