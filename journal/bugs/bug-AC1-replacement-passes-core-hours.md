# AC1. A spent budget of core-hours is passed by growing a query of no cores

Status: fixed

Usage reached 5,859 core-s on a budget of 360, and nothing ended the series. Found by a tester that was a model, on real processes.

**Cause.** Neither a replacement nor a query of no cores had a claim on the budget.

**Fix.** From level 6, a replacement with more cores pays as a new query does, less what a cancellation would refund (`Tab.dueFrom`). See [the design](../paid-promises.md).

**Cost.** A larger replacement can now be `over_budget`.

**Test.** `PaidPromisesTest`, with the trick `GROWING_FROM_NOTHING`. The same script must break `CoreHoursStayInBudget` at level 5. Also its tests of larger replacements.
