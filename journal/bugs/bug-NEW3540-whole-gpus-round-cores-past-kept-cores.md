# NEW3540. A query that was split in whole GPUs passed what a guarantee leaves of a quota

Status: fixed

A department had `max_cores: 8`, of which 1 was kept for a guarantee. A sibling's query of 7 cores and 6 GPUs got `over_quota` on an idle estate. A model found it in a review. No release had this bug.

**Cause.** The cores that count against a quota were worked out in two places, and the fix of [NEW3460](bug-NEW3460-whole-gpus-round-cores-past-a-quota.md) reached only one. The other counted 7,001 millicores.

**Fix.** There is one function for both. The simulation's `ReleasedOnce`, which had passed over the divided quotas, checks that each query's parts add up and come back.

**Test.** `NamedResourcesTest.theyFitWhatAGuaranteeLeavesOfAQuotaToo`.
