# NEW3460. A query that was split in whole GPUs passed its quota of cores by a millicore

Status: fixed

A query of 7 cores and 6 GPUs got `over_quota` under `max_cores: 7`. No release had this bug.

**Cause.** Parts that hold whole GPUs cannot hold whole millicores too. Each site's share is rounded up, and the quota counted their sum, 7,001.

**Fix.** A query that asks for [named resources](../named-resources.md) counts no more against the quota than the cores that it asked for.

**Test.** `NamedResourcesTest.coresThatAreSplitAsWholeGpusStillFitTheirQuota`.
