# NEW2000. Events from before feature level 4 are compared only by their counts

Status: open

Found by the model that wrote [the comparison of ledgers](replicas-compare-ledgers.md). Suppose that two replicas parted under 0.4.0, and one recorded a lease as cancelled and the other as completed.
If every lease that they disagreed about has ended, and they hold as many events, admissions and rejections, their digests are equal. That ID's ending then still depends on which of them leads. Nothing is overbooked.

**Cause.** 0.4.0 kept no digest of its events, and the upgrade does not read them again.

**Cure, not tried.** Each replica digests its older events once, in the background, and the polls compare the results. That takes a pass over the whole history.

**Test.** The expected failure in `DigestTest`.
