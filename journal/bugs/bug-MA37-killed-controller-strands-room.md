# MA37. A killed Kubernetes controller can strand room for a lease

Status: open

**Found by** a model's reading of the manual and the code.

**Cause.** A Job names its query only from its admission until the first try to release it. If the leading copy dies before that and the Job is deleted or edited, or dies after a release that failed, no copy knows the query. It expires after one lease, 1,043 s by default. Nothing is overbooked.

**Cure,** not built. A new leader could end the held queries of the holder `kubernetes` that have no Job. Several Kubernetes clusters may share a Tollgate under that name, so each query must first say which cluster it is of.

**Expected failure.** `testing/bugs/run --scripts MA37`.
