# NEW219. A borrower that is lost with its lender during a move strands its room

Status: open

It is the rest of [NEW115](bug-NEW115-loan-not-passed-on.md), found by a model's reading of that fix, and shown in the simulation. It was not run on real processes.

A site moves. Its old owner and a cell that runs a query there are both lost within a round trip or two of hearing of that. Only the old owner is fenced. The new one withholds that room until the borrower returns or is fenced too. If they are lost a second later, it comes back by itself.

**Cause.** Only the two lost cells know for how long the query was promised its room.

**Tried.** Only argued. The heir cannot free it without that, and the lender's last grant may have reached the borrower and not the heir. To finish the move only after the cosigning would withhold the whole site instead.
The borrower could cosign in the batch that logs the move, so that its first word of the move lists the loan. But the loss of the heir alone, in that same moment, would then end its leases. [KN27](bug-KN27-old-owner-ends-leases.md)'s fix begins after the cosigning, and so does not help.

**Tried again,** by reading: the heir could free the room once the lender's fence is older than its longest promise. But a borrower that hears of that fence within its term keeps the loan (`Entry.KeepLoan`), and renews its leases for as long as it likes.
That is how other cells' queries outlive a fenced owner. Let the borrower's messages be lost from the moment of the move, while it still hears the others. The heir then receives just what it does from a borrower that has stopped.
To free the room would overbook the site in the first run, so it cannot in the second. Only the operator can tell them apart, and says so by the fence.

Nor can the move be refused: both cells answer when it is ordered, and some message of any protocol is the last before the loss.
The one way out is to keep a loan only once another cell has logged that it is kept. That changes the protocol for every fence, and would end running queries whenever that cell is away too. It was not built, for a window of a round trip that a second fence mends.

**Checked.** Another model rejected this as a proof that no fix exists, since it covers only today's protocol. The borrower could stop renewing a kept loan on a moved resource after one term, unless the heir has granted one.
The heir could then free the room after that term and the longest lease. That needs a feature level and a Spin model, and is left to try.

**Expected failure.** `CosignersTest.theRoomComesBackIfBothAreLostAsSoonAsTheHeirHasTheMove`.
