# NEW113. Small queries of another cell still starve a large one

Status: fixed

Found by a tester that was a model, on real processes. These are two more cases of [AD6](bug-AD6-held-room-other-cell.md).

**Cause.** A borrower that runs one long query at the site takes all the site's queries to be like that, and so never asks the owner for a hold.
And the owner holds only what falls free in its own books. A borrower's small queries take each other's room within the loan, so none does.

**Tried, and undone.** Two changes together had each large query admitted after 8 or 9 s on real processes. Each caused a new wrong refusal.

- The owner reported what its hold still lacked as in use, so that borrowers did not take that again. That caused [NEW78](bug-NEW78-replacement-under-a-hold.md).
- A borrower left the hold to the owner whenever others used more of the resource than it did. That caused [NEW79](bug-NEW79-hold-left-to-the-owner.md).

**Fix.** The two changes were made again, more narrowly.

- The owner reports what its hold lacks apart from what is in use (`Message.Sought`). A borrower gives that much to no new query, so it falls idle and goes back (`OwnersHolds`). A replacement keeps its old room, and a query that could use held room at the owner can use this too. What the owner already holds it cannot, which is [NEW2225](bug-NEW2225-held-room-only-for-its-own-cell.md).
- A borrower leaves the hold to the owner only if its own queries end too late, and others use the resource.

The owner asks for room only once it has judged the hold by the borrowers' own ends and values: see [NEW114](bug-NEW114-owner-guesses-borrowers-ends.md).

**Test.** `LineAcrossLeadersTest.roomIsHeldThoughTheLargeQuerysCellRunsALongOneThere`, `roomIsHeldForTheOwnersQueryAmongAnotherCellsSmallOnes`, and the same with three cells and a guarantee. The tests of NEW78 and NEW79 still pass.

**Cost.** A borrower's small queries now wait for a hold, as the owner's do. A leader of 0.4.0 ignores the request.

**Since then.** [One line](../one-line.md) has replaced this design, and passes the same tests.
