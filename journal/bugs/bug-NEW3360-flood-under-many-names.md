# NEW3360. A flood under thousands of tenants' names stalls a cell

Status: fixed

A cell that could decide about 4,500 queries a second got 50,000, spread over 10,000 tenants. It decided 506 a second, and 26 when each query had a tenant of its own. Renewals of unknown IDs with an owner each then filled the leader's heap of 512 MB,
and it lost the lead in a collection. Found by a tester that was a model.

**Cause.** Both the node's `Throttle` and the leader's `Intake` refused only tenants that had much open, and none had. Each turn of planning looks at every tenant's queue, so the leader slowed as they grew.

**Fix.** Both also bound the number of tenants in a backlog. `ThrottleTest` and `IntakeTest` hold it. See [the design](../lease-path.md).
