# NEW5061. With every copy down, a pod that is evicted with a long grace outlives its lease

Status: open

**Found by** a developer, which is a model, while fixing [KJ3](bug-KJ3-long-grace-outlasts-the-lease.md).

**Cause.** Only the controller shortens an eviction's grace, as of `kubectl drain --grace-period=3600`. A policy sees the eviction but not its pod, so it cannot compare the two. Denying every eviction that names a grace would break autoscalers.

**Expected failure.** `testing/bugs/run --scripts NEW5061`.
