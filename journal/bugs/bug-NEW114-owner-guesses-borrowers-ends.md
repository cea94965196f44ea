# NEW114. No room is held for a long query among another cell's short ones

Status: fixed

A large query waits at a site that is full of short queries of a cell which does not own it. If the large one runs for longer than it may wait, no room is held, and it is refused as `no_capacity`.

Found by a model's reading of the code, and shown in the simulation. It was not run on real processes.

**Cause.** Gossip does not say when a borrower's queries end. The owner takes them to be like its own there, or else like the one that asks, and so concludes that it could not start in time.

**Fix.** Borrowers state their expected ends for each resource that a query waits for. [One line](../one-line.md) has the design.

**Tests.** `LineAcrossLeadersTest.roomIsHeldForALongQueryAmongAnotherCellsShortOnes`, and the simulation's `WaitersAreServed`.
