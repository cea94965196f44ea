# NEW2007. The upgrade's own restarts can lose an admission by LE1

Status: open

Found by a tester that was a model. Three replicas of 0.4.0 had [LE1](bug-LE1-restart-parts-a-replica.md)'s stale count, and the quota's owner was down. They admitted a query into the room of a lapsed lease,
and were upgraded one by one. That query was then 404, and 150 of 100 cores were acknowledged. Restarting them on 0.4.0 would have done the same.

**Cause.** A checkpoint of 0.4.0 lacks that count. So each replica refuses the logged admission when it applies the log again. Their digests agree, and the one right ledger had none.
It takes a loan that has lapsed since the last checkpoint, or lapses during the upgrade.

**Cure, not tried.** Apply the log from such a checkpoint with each count that it could have had, and keep the result that refuses the fewest admissions.

**Test.** The expected failure in `SharesOfALineTest`.
