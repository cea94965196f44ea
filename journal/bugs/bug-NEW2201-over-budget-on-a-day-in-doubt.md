# NEW2201. A query is called `over_budget` on a day that may have ended

Status: fixed

Found by a model, as what the fix of [KN26](bug-KN26-two-sites-late-day.md) leaves.

A cell cannot prove that midnight has passed, so yesterday's bills still count. It must refuse, but `over_budget` may be untrue.

**Cause.** The refusal does not look at the bounds on the date.

**Fix.** If every budget that blocks it may have renewed, the query is `unreachable`. It cannot be admitted: the cell sees just the same if the other site's date has drifted ahead, and the day is not over.

**Test.** `LateDaysTest.aQueryIsOverBudgetOnlyOnADayThatHasSurelyNotEnded`.
Two assertions of `DaysInDoubtTest` had expected `over_budget` from a cell that cannot tell the day. They now expect `unreachable`.
