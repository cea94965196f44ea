# Guaranteed cores were priced, and not used first

Status: fixed

Others' load sent a tenant away from its idle guaranteed cores, and billed it for the transfer. AD8 is the same.

**Found by** a tester that was a model.

**Cause.** The first plan priced the whole site, and the guarantee was tried only after a refusal.

**Fix.** A site's price begins after the tenant's idle guaranteed cores.

**Test.** `TenantLimitsTest.guaranteedCoresAreUsedFirstWhateverTheSitesPrice`. The first case holds.
