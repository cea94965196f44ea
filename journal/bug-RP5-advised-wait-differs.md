# RP5. The report and `what-if` differ on an advised wait

Status: open

A trace ends busy, and its report advises a wait, with 40% refused. `what-if --max-wait-s 60` gives 20%.

**Found by** a tester that was a model.

**Cause.** Not traced. It is likely that they differ on the queries that get in only after the trace's end.

**Right.** The same figures, as docs/reports.md promises. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts RP5`. That script has not yet been seen to show it in its present form.
