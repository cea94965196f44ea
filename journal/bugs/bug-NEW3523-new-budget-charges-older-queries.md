# NEW3523. A new budget of core-hours is charged for an older query's spare, and never stops that query

Status: fixed

`max_daily_core_hours` was set while a preemptible query ran. Its spare became a debt that grew without bound, and later queries were `over_budget`. Found by a tester that was a model, on real processes.

**Cause.** The ledger charged whatever budgets the tenant had at the moment, and took a query with no tab for one that had ended. Likewise, a query with a tab for its department's budget could be stopped by a newer one of its team's.

**Fix.** This was the mechanism's third bug, so the guess goes: a tab names the budgets that its query was admitted under, and only those are charged or can stop it. A live query with no tab owes nothing.

**What is left.** An ended query leaves no tab, so its last note, of up to a minute, goes to the present budgets. Forgiving it would make every short query's spare free. The manual says so.

**Test.** `CoreHoursTest.aNewBudgetIsNotChargedForAQueryThatRanBeforeIt`.
