# NEW5100. A query that waits for midnight takes the core-hours that its tenant still owes

Status: fixed

With three days' budget owed, a waiting query was admitted at each midnight, and took 300 of the day's 360 core-seconds. So the debt was never paid. Found by a tester that was a model, on real processes.

**Cause.** `CoreHourDebts` booked a debt only as far as it could be paid, which is not at all while the budget is spent. The new day woke the waiting line before the next sweep. Other cells never heard of the rest.

**Fix.** A debt is booked whole, up to one day's budget. Gossip tells it as need that is not lacking, which an owner counts as use though it has lent nothing for it. A booking's lack still does not count, or two that race for the last room would both give up.

**Cost.** While any cell owes a spent budget, its owner lends none of it ahead.

**Test.** `PaidPromisesTest.aQueryThatWaitsForMidnightComesAfterTheDebt`, with the debt and the query at the owner and at borrowers.
