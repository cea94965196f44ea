# NEW2285. `advise` prints a wrong bill for the trace if a monthly budget binds

Status: fixed

Two working weeks cost $1,600 under a monthly budget of $2,000, and `replay` refused none. `advise` said 41.7% refused, and $933 for the trace.

**Found by** a tester that was a model, on real processes.

**Cause.** It scaled the capped month back down, and always gave the month's refusals.

**Fix.** If the trace bears no month, the shares and the printed bill are the replay's own. The file has that bill as `usd_over_trace`.

**Test.** `TrueFiguresTest.adviceThatBearsNoMonthGivesTheTracesOwnBillAndRefusals`.
