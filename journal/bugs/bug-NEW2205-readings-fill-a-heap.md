# NEW2205. The other readings of a checkpoint filled an upgraded replica's heap

Status: fixed

Found by a tester that was a model, on real processes, in the fix of [NEW2007](bug-NEW2007-upgrade-parts-every-replica-alike.md). With heaps of 128 MB, 400 live leases and 30,000 replaced ones, the first upgraded replica never became ready.

**Cause.** The bound on the copies counted only live leases, and was too high for a small heap.

**Fix.** It counts replaced leases too, and allows 10,000 in all, or one copy.

**Test.** `SharesOfALineTest.aCheckpointWithManyReplacedLeasesIsCopiedOnlyOnce`.

**Run again.** The first case holds on real processes.
