# NEW2346. The pass over old events let a parted leader overwrite the majority

Status: fixed

Found by a tester that was a model, on real processes, in [NEW2000](bug-NEW2000-old-histories-are-compared-by-count.md)'s fix. One replica had parted under 0.4.0, and led after the upgrade. Both sound replicas were refilled from it, and an answered ending changed.

**Cause.** A follower that has agreed with its leader gives way for the rest of the term, since only the leader has answered since. But a difference that the pass uncovers is older than the term.

**Fix.** Each digest says how many old events it has yet to cover. Once a difference appears, an agreement that covered less no longer counts, so the largest group wins.

**Tests.** `FindingsTest.aLeaderWhoseOldEventsDifferFromMostGivesWay`, and `aFollowerWhoseOldEventsDifferFromMostGivesWay`. The first case was run again, and holds.

**Cost.** If two replicas turn out to differ while the third is down, the cell waits for the third.
