# NEW2485. A fenced owner's budget renews a period late if a borrower is lost too

Status: fixed

It is the rest of [NEW2325](bug-NEW2325-moved-budget-never-renews.md). Two models found it by reading, and it was shown in the simulation only.

A budget's owner is fenced, and the budget is moved. A cell with bills in that period is then lost. In the next period the heir still withholds those bills, and queries are `unreachable`.

**Cause.** The last date of a bill under the old index was not logged while the fenced owner was outwaited. It was logged in the next period, with that period's date.

**Fix.** It is logged as soon as every cell has the move. A fenced cell has stopped, so it makes no later bill.

**Test.** `MovedBudgetsTest.itRenewsAfterItsOwnersFenceThoughABorrowerWithBillsIsLost`, which failed without the fix.

**Cost.** None.
