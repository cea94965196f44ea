# NEW2223. A long lease's growth is refused for a silent cell's site that it does not need

Status: fixed

A query has room to grow at its own cell's site. Its data is also at a site whose owner has just fallen silent, and it is rejected as `unreachable`.

**Found by** a tester that was a model, on real processes. The fix for [NEW231](bug-NEW231-shrink-just-after-a-loss.md) caused it.

**Cause.** The planner chose the silent owner's cheaper idle loan, and that plan was refused without a try at another.

**Fix.** It is planned again without the sites and links of silent owners.

**Test.** `LostPartiesTest.aLongLeaseGrowsAtItsOwnSiteThoughASilentOwnersCopyIsCheaper`.
