# AC3. `cell add --topology` put a running tenant under a full quota

Status: fixed

**Found by** a model tester, on real processes. `topology apply` refused a file, `cell add --topology` took it, and 100 cores ran under a quota of 50.

**Cause.** Only `PUT /v1/topology` made the check. `PUT /v1/cells/NAME` can carry a topology too.

**Fix.** Both send their edit through `NewParents`. See [the design](../joining-a-quota.md).

**Test.** `NewParentsTest` runs each case through both endpoints.
