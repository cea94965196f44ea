# NEW2225. Held room is refused to another cell's query that is worth more than the hold

Status: open

50 cores are held for a waiter of value 1,000. A query of value 1e9 is admitted to them through the waiter's cell, and is `no_capacity` through any other.

**Found by** a tester that was a model, on real processes.

**Cause.** Gossip counts what a cell already holds as in use. Only what the hold still lacks is told apart.

**Left to try.** Gossip the held amount and its allowance, and have the holding cell give way to a need that outranks it. No fix was tried, for lack of time.

**Expected failure.** `LineAcrossLeadersTest.anotherCellsQueryThatIsWorthMoreThanAHoldTakesItsRoom`.
