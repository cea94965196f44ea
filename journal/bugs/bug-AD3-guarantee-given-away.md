# Changing one tenant's guarantee gave away another's

Status: fixed

While queries from before a change of guarantees still ran, a newcomer could take the idle cores of a guarantee that had not changed.

**Found by** a tester that was a model.

**Cause.** Pools are resized at once, and each was checked alone, though another was overdrawn.

**Fix.** What runs at a site and fits no pool is its overdraft. It comes out of the shared pool first, and then out of the guarantees that were raised last. The ledger keeps the order of raises, as an optional field of its snapshot that changes no outcome, so a new leader knows it too.

**What failed.** Keeping back all other tenants' idle guarantees refuses the old tenant as well as the new. The order of the pools' indexes is wrong once an older guarantee is raised.

A race between cells during such a drain was [NEW116](bug-NEW116-race-while-a-guarantee-drains.md).

**Test.** `TenantLimitsTest.loweringOneGuaranteeGivesAwayNoOther` and `raisingOneGuaranteeGivesAwayNoOther`. The first case holds.
