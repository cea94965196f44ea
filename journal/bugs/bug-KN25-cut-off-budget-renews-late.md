# KN25. A cut-off region's budgets renew about 22 minutes late

Status: not a bug

A region is cut off from most sites for a day. Its budgets renew about 22 minutes after midnight. Until then, tenants that have spent yesterday's are refused, and the last bills count in both days.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Why it is no bug.** In the simulation, every other agent's monotonic clock runs 0.5% slow, which is 7.2 minutes a day. The leader cannot know that, and takes 1% off what that clock has counted. Together that is 21.6 minutes. Agents' clocks matter only after an election or a gap in the leader's own, which is how the simulation skips a day.
With right clocks the day begins 15 minutes late, as designed. With the slowest that the guarantees allow, it is 29, and the manual gives that range.

A leader could go by the fastest agent and not the slowest. But one clock that jumped ahead would then give a day's budget out twice. Until the day is proven, a bill must fit both days' budgets. Another model checked this argument against the code.

**Wrong guess.** We had looked for the lost minutes in the leader's anchors.

**Test.** `LateDaysTest.aCutOffRegionsBudgetRenewsWithinOnePercentOfADay` now runs with right clocks, and `BudgetDaysTest` holds the bound for slow ones.
