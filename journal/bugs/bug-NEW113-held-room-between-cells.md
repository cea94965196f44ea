# NEW113. Small queries of another cell still starve a large one

Status: fixed

Found by a tester that was a model, on real processes. These are two more cases of [AD6](bug-AD6-held-room-other-cell.md).

**Cause.** A borrower that runs one long query at the site takes all the site's queries to be like that, and so never asks the owner for a hold.
And the owner holds only what falls free in its own books. A borrower's small queries take each other's room within the loan, so none does.

**Tried, and undone.** Two changes together had each large query admitted after 8 or 9 s on real processes. Each caused a new wrong refusal.

- The owner reported what its hold still lacked as in use, so that borrowers did not take that again. That caused [NEW78](bug-NEW78-replacement-under-a-hold.md).
- A borrower left the hold to the owner whenever others used more of the resource than it did. That caused [NEW79](bug-NEW79-hold-left-to-the-owner.md).

**Fix.** Each cell states when its queries end, the owner decides the hold, and every cell keeps the room free in its own plans. [One line](../one-line.md) has the design.

**Tests.** `LineAcrossLeadersTest.roomIsHeldForABorrowerThatRunsALongQueryThere` and `roomIsHeldForTheOwnersQueryAmongAnotherCellsSmallOnes`, and the simulation's `WaitersAreServed`.
