# NEW231. A shrink just after its owner's loss gives up its long promise

Status: fixed

A query with `lease_s` 600 runs at another cell's site, and that cell is lost. Within 5 s the query shrinks. The replacement is admitted with about 85 s left, not 590, and expires though it is renewed.
Its holder is told the shorter time truly, and nothing is overbooked. The same shrink 8 s after the loss keeps the promise.

**Found by** a tester that was a model, on real processes.

**Cause.** `Takeovers.plan` preferred the ordinary plan, which succeeds for 5 s after the owner falls silent. The ledger passed the old pin on only to an admission that was logged as a shrink, and the lost owner can grant no new one.

**Fix.** At feature level 4, any replacement that borrows no more than the old query has its pin (`INHERITED_PINS`). That covers the half second before the silence is noticed.
From then on, a long lease is replaced on a silent owner's room only by a shrink. A growth or a shorter lease made the same trade, and is now `unreachable`, while the old lease goes on.

**Test.** `CosignersTest.aShrinkJustAfterItsOwnerIsLostKeepsItsPromise`, at 0, 2 and 8 s, and `aResizeThatASilentOwnerWouldHaveToPinIsRefused`.

**Cost.** A lease of over 60 s cannot grow at a borrowed site during its owner's election, unless it may wait.
