# RP5. The report and `what-if` differ on an advised wait

Status: open

A trace ends busy, and its report advises a wait, with 40% refused. `what-if --max-wait-s 60` gives 20%.

**Found by** a tester that was a model.

**Cause.** The report's trial lets no query wait past the last arrival, and `what-if` does.

**Right.** The same figures, as docs/reports.md promises. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts RP5` shows it.
