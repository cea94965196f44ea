# AC2. Deleting a running tenant's entry took `*` past its quota

Status: fixed

**Found by** a model tester, on real processes. `*` had 50 cores, all held. A listed tenant held 50 more, its entry was deleted, and 100 cores ran under `cores:*`.

**Cause.** `TenantTree.quotaJoinedIn` skipped the level that the tenant would count under next, taking it for the tenant's own entry. For a deleted entry that level is `*`.

**Fix.** It skips only levels that the tenant was already within. The edit then takes [the one way under a quota](../joining-a-quota.md).

**Test.** `JoiningTenantsTest.aTenantWhoseEntryIsDeletedJoinsTheUnlistedOnesQuota`.
