# AC5. A query past its core-hours waits for room, and prices other tenants out

Status: fixed

At a full site it got `no_capacity` after its whole wait, and a neighbour then got `congested`. Found by a tester that was a model, on real processes.

**Cause.** When the planner refused, `Refusals.blameQuota` looked at neither core-hours nor the rest of a divided quota.

**Fix.** It looks at both.

**Test.** `PaidPromisesTest.aQueryPastItsBudgetIsToldSoThoughItsSiteIsFull`.
