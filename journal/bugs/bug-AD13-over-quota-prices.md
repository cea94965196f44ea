# Queries over their quota moved prices

Status: fixed

A tenant at its quota could get `no_capacity`, and its refusals then made the site dear for others.

**Found by** a tester that was a model.

**Cause.** Quotas were looked at only after a placement was found.

**Fix.** A refusal for room or price becomes `over_quota` or `over_budget` if that limit would stop the query on an idle estate too.

**Test.** `TenantLimitsTest.aTenantAtItsQuotaIsToldSoThoughTheSiteIsFullToo`. The first case holds.
