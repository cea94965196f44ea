# KN25. A cut-off region's budgets renew about 22 minutes late

Status: open

A region is cut off from most sites for a day. Its budgets renew about 22 minutes after midnight. Until then, tenants that have spent yesterday's are refused, and the last bills count in both days.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Monotonic clocks are trusted to 1%, which explains 15 minutes. [The rest was not found](budget-days.md).

**Right.** At most the 1% that the design needs. No fix was tried.

**Expected failure.** `LateDaysTest.aCutOffRegionsBudgetRenewsWithinOnePercentOfADay` reproduces it in the simulation. It was not run on real processes. A bill gets `unreachable` at 00:16, and is admitted at 00:30.

**Lead.** When the test tried a bill each minute, the simulation's `DatesAreTrue` caught one that was dated 22 minutes behind, by a leader that reported less doubt than that. It may come of how the simulation moves the date on. That was not traced.
