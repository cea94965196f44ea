# NEW115. A lost borrower's room stays withheld if it never passed a retired lender's loan on

Status: open

It is the rest of [NEW40](bug-NEW40-kept-loan-never-lapses.md), found by a model's reading of that fix, and shown in the simulation. Nothing is overbooked. The room comes back when the borrower returns, or after its fence.

There are two cases. The borrower is lost before its lender is fenced, and the lender stops before it has written the loan off. Or the borrower was itself the site's heir, moved the site on, and was then lost.

**Cause.** The present owner frees such room only when a term lapses whose request listed it. Only the lost cell and the fenced one knew how long its leases were promised.

**Tried.** Only argued. In the first case a borrower would have to log each pin with the heir as well as the lender, from the move on, and promise only what both have granted. Listing the index alone is unsafe,
as `BUG_LIST_AT_ONCE` in `testing/spin/loans/pass_on.pml` shows. In the second, the heir promised whole leases with no pin, as any owner does, so it would have to pin them all when it passes the loan on.

**Expected failure.** `FencesTest.alsoWhenThatIsLostBeforeItsLenderIsFenced`, and the test after it.
