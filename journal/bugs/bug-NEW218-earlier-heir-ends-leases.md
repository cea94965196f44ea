# NEW218. After two moves, the loss of the cell in between ends leases

Status: fixed

It is a cost of [NEW115](bug-NEW115-loan-not-passed-on.md)'s fix, found by a model's reading of it, and shown in the simulation.

A query runs at another cell's site, which moves twice. The first heir, which now owns nothing that the query uses, is away for over 85 s and is not fenced by then. The lease ends, though its lender and the present owner answer.
The holder is told in time, and nothing is overbooked. If the site has room, a replacement [escapes](bug-NEW210-resize-on-a-lost-heirs-term.md) the lost cell.

**Cause.** A cosigner was dropped only once every cell had fenced it, since its write-off could still free the room.

**Fix.** That of [KN27](bug-KN27-old-owner-ends-leases.md): the borrower gets a term from the earlier heir that does not list the room, and then logs `Entry.SignOver`. The ledger refuses that if the topology has changed meanwhile.

**Test.** `CosignersTest.anEarlierHeirThatIsAwayEndsNoLease`. It was not run on real processes.
