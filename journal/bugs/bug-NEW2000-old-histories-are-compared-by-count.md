# NEW2000. Events from before feature level 4 are compared only by their counts

Status: fixed

Found by the model that wrote [the comparison of ledgers](../replicas-compare-ledgers.md). Suppose that two replicas parted under 0.4.0, and one recorded a lease as cancelled and the other as completed.
If every lease that they disagreed about has ended, and they hold as many events, admissions and rejections, their digests are equal. That ID's ending then still depends on which of them leads. Nothing is overbooked.

**Cause.** 0.4.0 kept no digest of its events, and the upgrade does not read them again.

**Fix.** Once the level is 4, the leader logs `DigestOldEvents` ten times a second until none is left. At each, every replica adds 500 more of its own older events to its ledger's digest, the latest first.
A difference then shows like any other, and the replica is refilled. A second digest, made in the background and compared by the polls, lost: it would need its own stored progress and its own rules for who gives way.

**Tests.** `PartingTest.aHistoryThatPartedUnderTheLastReleaseIsReplacedAfterTheUpgrade`, and `DigestTest.endingsFromBeforeLevelFourAreToldApartAfterTheUpgrade`.
The expected failure had compared digests at level 3, which are frozen. It now raises the level first.

**Cost.** One new record and one new field of a checkpoint. After the upgrade, each replica reads its whole history once, at up to 5,000 events a second, on the thread that applies the log.
So 100 million events take about six hours, and a difference shows only when the pass reaches it.
