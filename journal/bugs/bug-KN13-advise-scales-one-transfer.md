# KN13. `advise` scaled one transfer or pause to a month

Status: fixed

**Found by.** A reviewer, which is a model, by reading.

**How it showed.** It printed a monthly bill for traces for which `what-if` and the report give none.

**Cause.** It had its own rule, which looked only at the length of the trace.

**Fix.** All three use `Arrivals.bearAMonth`. If that fails, `advise` prints the trace's own bill, sets `bears_month` to false, and says that its copies pay only if such traffic recurs.

**Test.** `TrueFiguresTest.adviceSaysThatOneTransferBearsNoMonth`.
