# NEW115. A lost borrower's room stayed withheld if it never passed a retired lender's loan on

Status: fixed

It is the rest of [NEW40](bug-NEW40-kept-loan-never-lapses.md), found by a model's reading of that fix. Nothing was overbooked, but the room came back only when the borrower returned, or after its fence.

There were two cases. The borrower was lost before its lender was fenced, and the lender stopped before it had written the loan off. Or the borrower was itself the site's heir, moved the site on, and was then lost.

**Cause.** The present owner frees such room only when a term lapses whose request listed it. Only the lost cell and the fenced one knew how long its leases were promised.

**Fix.** As soon as a borrower has a term from a resource's new owner, it logs `Entry.Cosign` (`Cosigners`, at feature level 2). From then on it lists the closed index and its pins with that heir too, and promises only what both have granted.

- Leases that had needed no term were promised whole, so the record pins them, and those that were replaced.
- The lapse of a term from before the record ends no lease. `Entry.WrittenOff` says what the lapsed request listed.
- A quota's standing share is pinned for ever with the heir, as it is with the lender.
- Each later heir cosigns too. An earlier one is dropped only once every cell has fenced it, since its write-off could still free the room.

**Test.** `FencesTest.alsoWhenThatIsLostBeforeItsLenderIsFenced` and the test after it, and `CosignersTest`. `testing/spin/loans/cosign.pml` holds, and rejects seven planted bugs. It has one heir and no leader changes.
`NeverOverbooked` now excuses a lease whose promise has run out after a cosigner's write-off, as it does after a lender's.

**Run again.** Both cases on real processes, with a lease of 60 s and one of 140 s. The first one's cores were back 93 s after the loss, and the second's after 145 to 147 s. Before the fix, neither was back after 175 s in the first case.

**Cost.** A lease from before a move now also ends if the new owner is away for over 85 s and is not fenced by then. Its long renewals wait for the slower of two round trips. An earlier heir's loss ends it too: that is [NEW218](bug-NEW218-earlier-heir-ends-leases.md).

**What is left.** A borrower that is lost with its lender within a round trip or two of hearing of the move has listed nothing yet. Its room waits for its return or fence, as the whole site does if it is lost a moment sooner, before it has the move. That is [NEW219](bug-NEW219-lost-before-the-heir-cosigns.md).

**Weighed.** The old owner could tell the heir what it has granted, but its last grant may reach the borrower and not the heir. Ending cosigned leases by the time of a write-off, and not by what it listed, fails when lease time has stood still.
