# NEW218. After two moves, the loss of the cell in between ends leases

Status: open

It is a cost of [NEW115](bug-NEW115-loan-not-passed-on.md)'s fix, found by a model's reading of it, and shown in the simulation.

A query runs at another cell's site, which moves twice. The first heir, which now owns nothing that the query uses, is away for over 85 s and is not fenced by then. The lease ends, though its lender and the present owner answer.
The holder is told in time, and nothing is overbooked. If the site has room, a replacement [escapes](bug-NEW210-resize-on-a-lost-heirs-term.md) the lost cell.

**Cause.** A cosigner is dropped only once every cell has fenced it, since its write-off could still free the room.

**Tried.** Only argued, for want of time to model it. Dropping it when the site moves on can overbook: its last term still lists the room. The borrower would first have to get a term that does not, and then log a new record, which the ledger refuses if the site has moved back meanwhile.

**Expected failure.** `CosignersTest.anEarlierHeirThatIsAwayEndsNoLease`.
