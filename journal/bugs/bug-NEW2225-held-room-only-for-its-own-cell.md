# NEW2225. Held room is refused to another cell's query that is worth more than the hold

Status: fixed

50 cores are held for a waiter of value 1,000. A query of value 1e9 is admitted to them through the waiter's cell, and is `no_capacity` through any other.

**Found by** a tester that was a model, on real processes.

**Cause.** Gossip counts what a cell already holds as in use. Only what the hold still lacks is told apart.

**Fix.** Gossip says how much of a cell's use is only held, and for what value and allowance (`Message.Hold`). The owner passes that on. A query that outranks the hold is planned on that room (`HeldElsewhere`).
Its cell then says how much it lacks for such queries, and the holding cell gives that much up. The hold itself stays, and takes the room back when it falls free.

**What failed.** At first, the room that was given up was simply free, and a tester that was a model saw cheap waiters take it. Every other cell now leaves it alone (`roomThatAHoldGivesUpGoesToNoCheapWaiter`).
A borrower's hold also ended afterwards: [NEW2329](bug-NEW2329-hold-ends-after-a-pass.md).

**Test.** `LineAcrossLeadersTest.anotherCellsQueryThatIsWorthMoreThanAHoldTakesItsRoom` was the expected failure. It now also has a borrower as the holder, a third cell, and guarantees. Cheaper queries are still refused, and the waiter is still admitted.

**Cost.** One more field in each half of the gossip, which 0.4.0 neither sends nor reads. If several other cells have holds on one resource, a query must outrank them all.

**Since then.** [One line](../one-line.md) has replaced this design, and passes the same tests. A hold is no longer a part of any cell's use, so every cell lends it by one rule. That took [two more mends](../one-line.md#a-query-that-passes-through-a-hold).
