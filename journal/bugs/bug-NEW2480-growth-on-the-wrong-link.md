# NEW2480. `usage` put a resized query's data on the wrong link

Status: fixed

Found by a tester that was a model, on real processes. One input grew from 100 to 1,000 GB, beside another of 1,000. Their links showed 550 and 1,450 GB. The tenant's total was right.

**Cause.** The credit for the replaced query scaled every link by one ratio. [NEW2305](bug-NEW2305-usage-of-mixed-links.md)'s fix had only parted priced links from free ones.

**Fix.** `NewTransfers` counts each link's own growth first. The totals are as before.

**Test.** `MeterTest.aGrowthCountsOnItsOwnLink`. The first case now holds.

**Cost.** The meter looks up the replaced admission of each replacement that crosses a link.
