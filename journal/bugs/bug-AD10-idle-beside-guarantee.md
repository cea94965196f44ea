# An idle estate with a guarantee refused what fits

Status: fixed

With all of a site guaranteed to another tenant, the cluster's first query was `congested`.

**Found by** a tester that was a model.

**Cause.** Others' idle guarantees counted as use, so the estate was not idle. And the idle bill that a query is measured against was reckoned on cores that it can never have.

**Fix.** The room says what is really in use, and the idle estate leaves out what is set aside.

**Test.** `TenantLimitsTest.anIdleEstateAdmitsADetourAroundAGuarantee`. The first case holds.
