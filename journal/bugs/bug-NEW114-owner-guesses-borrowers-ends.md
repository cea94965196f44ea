# NEW114. No room is held for a long query among another cell's short ones

Status: fixed

A large query waits at a site that is full of short queries of a cell which does not own it. If the large one runs for longer than it may wait, no room is held, and it is refused as `no_capacity`.

Found by a model's reading of the code, and shown in the simulation. It was not run on real processes.

**Cause.** Gossip does not say when a borrower's queries end. The owner takes them to be like its own there, or else like the one that asks, and so concludes that it could not start in time.

**Fix.** While a query has waited long for a resource, its owner asks the borrowers. Each says once a second when its queries there end, and what they are worth (`Message.Ending`). Ends within a quarter of each other are summed, so the list stays short. The owner's forecast goes by those and its own.

**Weighed.** Holding on hope would idle a site for the whole of each such wait.

**Test.** `LineAcrossLeadersTest.roomIsHeldAmongAnotherCellsSmallOnesForAQueryThatRunsForLongerThanItMayWait`, and `noRoomIsHeldBesideABorrowersQueryThatEndsTooLate`.

**Cost.** The hold begins one plan later, since the first only asks.

**Cost in formats.** While it is asked, a borrower gossips when its queries end, about once a second.

**Since then.** [One line](../one-line.md) has replaced this design, and passes the same tests.
