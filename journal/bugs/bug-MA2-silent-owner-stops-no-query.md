# MA2. No query is stopped for core-hours while the budget's owner is down

Status: fixed

A query was still renewed after 150 s, at 43 times the budget. Found by a model's reading of the manual and the code, and shown on real processes.

**Cause.** Only the leader could call a budget spent, and it did not while the owner was silent.

**Fix.** From level 6, an unpaid debt stops promises from growing, and the ledger stops the query after a minute. See [the design](../paid-promises.md).

**Cost.** A query past its plan ends if its cell has used up its share of the budget, and the owner stays away for a minute.

**Test.** `PaidPromisesTest`, with the trick `SILENT_OWNER`. The same script must break `CoreHoursStayInBudget` at level 5. `anOwnerThatIsSilentForAWhileStopsNobody` shows the other side.
