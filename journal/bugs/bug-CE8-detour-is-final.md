# A passing detour got a final refusal

Status: fixed

With its data's site full for 3 s, a query that could wait 300 was told that it alone exceeds its quota. AD12 is the same.

**Found by** a tester that was a model.

**Cause.** The present placement was taken for the query's own size.

**Fix.** It is judged by how it would run on an idle estate. If that keeps to the limits, it waits for what it lacks of that placement.

**Cost.** One or two more solves for each refusal of a tenant with a budget or a bandwidth quota.

**Test.** `TenantLimitsTest.aDetourPastALimitIsWaitedOut`. The first case holds.
