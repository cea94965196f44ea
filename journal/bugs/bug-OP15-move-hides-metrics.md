# /metrics showed a moved site as empty

Status: fixed

Found by a tester that was a model. `tollgate_resource_reserved` summed to 0 for a site that ran 80 cores.

**Cause.** Queries that began before a move stay on the resource's closed index, which was left out.

**Fix.** A cell reports what its queries hold of a resource on all its indexes.

**Test.** `SuccessorTest`. Its case was run again on real processes, and holds.
