# NEW219. A borrower that is lost with its lender during a move strands its room

Status: open

It is the rest of [NEW115](bug-NEW115-loan-not-passed-on.md), found by a model's reading of that fix, and shown in the simulation. It was not run on real processes.

A site moves. Its old owner and a cell that runs a query there are both lost within a round trip or two of hearing of that. Only the old owner is fenced. The new one withholds that room until the borrower returns or is fenced too. If they are lost a second later, it comes back by itself.

**Cause.** Only the two lost cells know for how long the query was promised its room.

**Tried.** Only argued. The heir cannot free it without that, and the lender's last grant may have reached the borrower and not the heir. To finish the move only after the cosigning would withhold the whole site instead.
The borrower could cosign in the batch that logs the move, so that its first word of the move lists the loan. But the loss of the heir alone, in that same moment, would then end its leases. [KN27](bug-KN27-old-owner-ends-leases.md)'s fix begins after the cosigning, and so does not help.

**Expected failure.** `CosignersTest.theRoomComesBackIfBothAreLostAsSoonAsTheHeirHasTheMove`.
