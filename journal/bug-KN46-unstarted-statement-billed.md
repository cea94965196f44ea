# KN46. A Trino statement with a bad password stays on its user's budget

Status: open

A statement is posted with a bad password under another user's name, and is never repeated. Its lease is cancelled, but its bill stays on that user's budget.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The router has it admitted before Trino checks the password, and a cancellation gives no bill back. It is the rest of [Q9](bug-Q9-unusable-burst-challenge.md).

**Right.** A statement that never ran costs nothing. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts KN46`. That script has not yet been seen to show it in its present form. It uses no password: its statement fails to start because nobody follows it.

**What was weighed.** The router alone cannot cure it: to admit with no bill would be a guess, and to prove the credentials first would fail each user's first statement.
The cure is a `cancel` that says that nothing started, from a token for all tenants. The ledger would have to store each lease's budgets and periods, and `usage`, `history` and the audit would have to follow the refund.
