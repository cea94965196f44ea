# NEW5440. A larger replacement under a new budget got back what a long promise rested on

Status: fixed

**Found by** a model's reading, while it fixed [NEW5260](bug-NEW5260-replacement-outruns-core-hours.md), and shown in the simulation.

**How it showed.** A tenant paid 3,000 of its 3,600 core-seconds for a query with a lease of 300 s. Its department then got a budget. The tenant replaced the query by a larger one of 1 s, completed only that, and was admitted for 3,000 more.

**Cause.** A line whose budgets change begins a new tab, and the old one was refunded at once, though its holder had been promised the whole lease.

**Fix.** After a long lease, the old tab is set aside until the replaced lease is given up, and so are those that it had replaced.

**Test.** `PaidPromisesTest.aLargerReplacementUnderANewBudgetCannotSpendWhatALongPromiseRestsOn`.
