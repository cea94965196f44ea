# MA12. A query that was admitted during a change of parent escaped the new quota

Status: fixed

**Found by** a model that read the journal, and shown on real processes in 11 of 12 tries.

**Cause.** The edit checked that the tenant ran nothing, and was logged later. A cell that had not heard of it yet admitted the tenant under the old parent.

**Fix.** A version first holds the tenant's admissions back, and the check is made under it. See [the design](../joining-a-quota.md), which has the cost.

**Test.** `NewParentsTest.aQueryThatIsAdmittedAfterTheFirstLookStopsTheEdit`, and `JoiningTenantsTest`.
