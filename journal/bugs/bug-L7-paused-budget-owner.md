# A paused owner of a budget stopped other cells' queries

Status: fixed

From 33 s into the owner's pause, local queries were `unreachable`, though each cell held $2.50 of the budget.

Found by a tester that was a model, on real processes.

**Cause.** A budget's loan was frozen as a site's is.

**Fix.** A borrower goes on spending what it holds of a budget (`LoanRule`). From the next period on that is only its standing share: see [OP20](bug-OP20-budget-never-lapses.md).

**Test.** `AbsentCellTest.aBorrowedBudgetIsSpentWhileItsOwnerIsAway`.

**Run again.** `faults paused-budget` takes its steps on real processes, and passes.
