# A new leader forgets what tenants hold

Status: open

After a change of leader, a tenant that holds most of a site can go before one that holds nothing, until its older queries end.

**Found by** a tester that was a model.

**Cause.** The line's order counts only what this leader has booked. A lease in the ledger has its claims, and neither its tenant nor its length of run.

**Tried.** Only argued. Reading every held query at an election would lengthen each failover, so the ledger must keep each tenant's work.

**Expected failure.** `LineAcrossLeadersTest.aTenantThatHoldsNothingGoesFirstUnderANewLeader`.
