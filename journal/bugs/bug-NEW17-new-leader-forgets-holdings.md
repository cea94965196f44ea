# A new leader forgot what tenants hold

Status: fixed

After a change of leader, a tenant that held most of a site could go before one that held nothing, until its older queries ended.

**Found by** a tester that was a model.

**Cause.** The line's order counted only what this leader had booked. A lease in the ledger had its claims, and neither its tenant nor its length of run.

**Fix.** From feature level 2 a lease keeps its tenant, value, cores and expected length (`Run`), and a new leader starts its line from them. Its forecasts for held room gain by that too. Reading every held query at an election would have lengthened each failover.

**Test.** `LineAcrossLeadersTest.aTenantThatHoldsNothingGoesFirstUnderANewLeader`.

**Run again.** The tester's script holds on real processes.

**Cost.** About 50 bytes a lease, and one more pass over the leases at an election. Queries from before the level rose are still not counted.
