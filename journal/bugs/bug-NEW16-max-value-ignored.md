# `max_value` was ignored for waiting queries, and in advice

Status: fixed

A query that waited while its tenant's `max_value` was lowered kept its old value. A refusal also advised a `value` above the cap.

**Found by** a tester that was a model.

**Cause.** The value was capped once, on arrival, and the planner's message knows no tenants.

**Fix.** Each plan caps it anew, and a change of the cap wakes those that wait. The message names `max_value`.

**Test.** `TenantLimitsTest.aNewCapOnValuesAppliesToThoseThatWait` and `aValueAboveTheCapIsNotAdvised`. The first case holds for the waiting query. Its half about advice no longer gets as far as a refusal, since a tenant of low values now pays lower prices, so only the test shows that half.
