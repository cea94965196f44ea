# Changing one tenant's guarantee gave away another's

Status: fixed

While queries from before a change of guarantees still ran, a newcomer could take the idle cores of a guarantee that had not changed.

**Found by** a tester that was a model.

**Cause.** Pools are resized at once, and each was checked alone, though another was overdrawn.

**Fix.** What runs at a site and fits no pool is its overdraft. It comes out of the shared pool first, and then out of the guarantees that were raised last. The ledger keeps the order of raises, as an optional field of its snapshot that changes no outcome, so a new leader knows it too.

**What failed.** Keeping back all other tenants' idle guarantees refuses the old tenant as well as the new. The order of the pools' indexes is wrong once an older guarantee is raised.

**Limit.** Each cell reckons the overdraft from gossip. So during such a drain, two cells that admit at the same moment can each take what is left of the shared pool.

**Test.** `TenantLimitsTest.loweringOneGuaranteeGivesAwayNoOther` and `raisingOneGuaranteeGivesAwayNoOther`. The first case holds.
