# Held room failed for a query of another cell

Status: fixed

A large query was starved by small ones at a site that another cell owns, and was then refused as `no_capacity`.

**Found by** a tester that was a model.

**Cause.** A cell held only what gossip showed to be free, and the owner had given that to its own line first. It also guessed that the owner's queries were like the one that asked, so a query that would run for longer than it could wait got no hold at all.

**Fix.** From feature level 2 a borrower's gossip says what its holder still awaits (`Message.Awaited`). The owner gives that query a stand-in, and holds room for it by the rules for its own (`BorrowersHolds`), since it knows when its queries end. That room counts as taken for all but that borrower. A borrower that knows nothing of what runs there holds only while the owner does. [One line](../one-line.md) has since replaced this.

**Test.** `LineAcrossLeadersTest.roomIsHeldForALargeQueryOfAnotherCell`, and the two after it.

**Run again.** Its script holds on real processes: admitted after 11 s, as in the site's own cell.

**Cost.** None while nothing is held.
