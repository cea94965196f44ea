# NEW3303. One tenant's ended leases could take all of a cell's memory for leases

Status: fixed

**Found by** a reviewer, which is a model, reading the cure of [KV3](bug-KV3-anothers-cancel-hands-on-promised-room.md). It was never released.

**Cause.** A lease that another caller has ended keeps its room, and was counted as a replaced one. Only replacements were checked against that share, so a tenant could go on making them until every other was refused.

**Fix.** Such a lease counts in its tenant's ordinary share.

**Test.** `ReplacementLimitsTest.leasesThatOthersHaveEndedCountInTheirTenantsShare`.
