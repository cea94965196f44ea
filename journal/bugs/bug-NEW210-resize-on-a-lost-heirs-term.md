# NEW210. A resize killed its query while an earlier heir of its site was lost

Status: fixed

A site moved to another cell, which was then lost, and the site had moved on or back. A third cell's query there had 480 s of its promise left. Its replacement was admitted with `may_run` false and expired within 6 s, and the old query was completed.

**Found by** a tester that was a model, on real processes. It came with [NEW115](bug-NEW115-loan-not-passed-on.md)'s fix.

**Cause.** A replacement takes over room under a closed index only if the cells on whose terms that rests all answer. `hasSilentTermOwner` asked the lender and the present owner, and not the heirs between them.

**Fix.** It asks each of them. The replacement then takes new room from the present owner. If the site has none, a shrink keeps the old promise, and any other replacement is refused while the old query runs on.

**Test.** `CosignersTest.aResizeLosesNoPromiseToAnEarlierHeirThatIsAway`, whose four cases fail without the fix, and `norAtAFullSite`.

**Run again.** The tester's script holds on real processes, after a move back and after the runbook's steps for a lost cell.
