# BK4. Queries that overrun under core-hours fill the history with loans

Status: fixed

10,000 queries past their plans made 3,000 `loan` events a second. Found by a tester that was a model, on real processes.

**Cause.** `CoreHourDebts` booked each debt as lacking, even if the cell held enough. The owner then recalled every idle loan, and lent it again.

**Fix.** What the cell holds is earmarked, and only the rest is lacking.

**Test.** `PaidPromisesTest.anOverrunOfAnAmpleBudgetMovesNoLoans`.
