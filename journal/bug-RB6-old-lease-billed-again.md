# RB6. A query that 0.2.0 admitted is billed again when it shrinks

Status: open

0.2.0 admits an hour's query with a bill of $8, of a budget of $10. After the upgrade, a replacement with half the cores and half the data gets `over_budget`.

**Found by** a tester that was a model, on real processes.

**Cause.** A lease from below feature level 2 has no `Transfer`, and the upgrade makes none.

**Right.** It is admitted, with no new bill. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts RB6`. That script has not yet been seen to show it in its present form.
