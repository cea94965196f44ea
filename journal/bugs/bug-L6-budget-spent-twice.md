# A fence let a budget be spent twice

Status: fixed

A tenant spent its $25 through one cell. After that cell's fence it spent $23 more on the same day.

Found by a tester that was a model, on real processes.

**Cause.** A fence gave back all that the cell had borrowed, spent or not, and a budget's heir counted only what the living cells had spent.

**Fix.** What a fenced cell may have spent counts as spent until the period ends (`Fences.spentNothingIn`).

**Test.** `MovesTest.whatALostCellSpentStaysSpentUntilTheDayIsOver`, `TenantPromisesKept` on every seed, and the audit's `Bills`.

**Run again.** `faults lost-spender` takes its steps on real processes, and passes.

**Cost.** If the fenced cell owned the budget, its tenant can pay for no transfer until the period ends, or the operator removes the budget. [Rebuilding loans](../loan-states.md) has the options that lost.
