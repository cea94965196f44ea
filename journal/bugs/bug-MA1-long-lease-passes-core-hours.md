# MA1. One long lease passes a budget of core-hours many times over

Status: fixed

With `duration_s: 1` and `lease_s: 86400`, a query was promised 24,000 times the budget. Found by a model's reading of the manual and the code, and shown on real processes.

**Cause.** A spent budget only stopped renewals.

**Fix.** From level 6, no answer promises more than 75 s past what is paid, and a stop pulls the deadline in to what was promised. See [the design](../paid-promises.md).

**Cost.** Long leases keep a deposit. See also [NEW5001](bug-NEW5001-deposit-is-shorter-than-a-lease.md).

**Test.** `PaidPromisesTest`, with the trick `LONG_LEASE`. The same script must break `CoreHoursStayInBudget` at level 5.
