# PU5. Any memory in a query made "today" look far worse

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** With 0.4% of the memory in use, all three baselines refused half of the queries.

**Cause.** `OpenScheduler` reserved cores in full for any query that named a resource.

**Fix.** Such a query reserves only its named resources, waits for those if it may, and shares cores and links like any other.

**Test.** `TenantLimitsReplayTest.aBaselineSharesCoresAndReservesOnlyMemory`.
