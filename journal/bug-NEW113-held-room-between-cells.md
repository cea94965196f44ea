# NEW113. Small queries of another cell still starved a large one

Status: fixed

Found by a tester that was a model, on real processes. These are two more cases of [AD6](bug-AD6-held-room-other-cell.md).

**Cause.** A borrower that ran one long query at the site took all the site's queries to be like that, and so never asked the owner for a hold.
And the owner held only what fell free in its own books. A borrower's small queries took each other's room within the loan, so none did.

**Fix.** A borrower leaves the hold to the owner whenever others use more of the resource than it does. The owner reports what its hold still lacks as in use, so borrowers do not take that again.

**Test.** `LineAcrossLeadersTest.alsoIfItsOwnCellRunsALongQueryThere`, and the test after it.

**Run again.** With the tester's script on real processes, each large query was admitted after 8 or 9 s.

**Cost.** While room is held, a borrower's queries of higher value cannot pass the holder there. [NEW114](bug-NEW114-owner-guesses-borrowers-ends.md) remains.
