# A tenant that was busy elsewhere got no turn

Status: fixed

A tenant that ran 500 cores at one site got none of its 30 small queries into another.

**Found by** a tester that was a model.

**Cause.** The line ordered tenants by all their running work.

**Fix.** Only work on the resources that the query waits for counts.

**Test.** `TenantLimitsTest.workAtAnotherSiteCostsATenantNoTurn`. The first case holds.
