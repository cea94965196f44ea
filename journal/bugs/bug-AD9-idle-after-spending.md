# After any spending, an idle estate refused what fits

Status: fixed

Once a tenant had spent two cents of a budget, a whole idle site could be `congested`.

**Found by** a tester that was a model.

**Cause.** `LearnedPricing.isIdle` looked at every resource, and spent money stays in use until its period ends.

**Fix.** Only sites and links count.

**Test.** `TenantLimitsTest.spentMoneyDoesNotKeepTheEstateBusy`. The first case holds.
