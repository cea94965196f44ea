# NEW2383. A Trino statement that its own user never starts stays on the budget

Status: open

A client with good credentials posts a statement, and never follows it. Its lease is cancelled, but its bill stays.

**Found by** the model that fixed [KN46](bug-KN46-unstarted-statement-billed.md), whose script used no password.

**Cause.** A cancellation refunds nothing, for any engine, as docs/tenants.md says.

**What was weighed, and not built.** A `cancel` could say that nothing started. The ledger would have to store each lease's budgets and periods, and `usage`, `history` and the audit would have to follow the refund.
Refusals rest on old figures of a budget never being too high. And the router knows only that it never saw the query, which may have run on a coordinator that then crashed.

**Expected failure.** `testing/bugs/run --scripts NEW2383`.
