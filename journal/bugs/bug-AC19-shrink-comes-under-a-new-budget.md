# AC19. A query that is older than a budget of core-hours is stopped once it shrinks

Status: fixed

It ended 10 s after it gave half of its cores back. Found by a tester that was a model, on real processes.

**Cause.** Every replacement got a tab under the present budgets, with no plan.

**Fix.** From level 6, one with no more cores keeps the old query's budgets, or none.

**Test.** `PaidPromisesTest.aQueryThatIsOlderThanTheBudgetMayShrinkButNotGrow`.
