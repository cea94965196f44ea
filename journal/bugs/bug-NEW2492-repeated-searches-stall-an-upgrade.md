# NEW2492. Repeated searches for a reading stall a cell during an upgrade

Status: open

A tester that was a model found it on real processes, in the fix of [NEW2200](bug-NEW2200-lapsed-lease-comes-back.md). A loan had lapsed since 0.4.0's checkpoint. Under load and on saturated cores, the upgraded cell then answered nothing for 13 minutes.

**Cause.** Each admission that the ledger refused began a new search, and each round of a search applies the whole log again.

**Narrowed.** Most refusals [begin no search](bug-NEW2488-cancelled-resize-stops-an-upgrade.md) now. And a search in which every reading has come to agree is the last.
`OldCheckpointReadingTest.aSearchIsNotRepeatedOnceEveryReadingHasComeToAgree` failed without that.

**What is left.** While some reading still differs, each refusal for lack of room searches again, since only one round fits in memory. NEW2200's fix stays, because a lost admission is worse than the wait.

**Left to try.** Keep the readings that survive a search, if they fit in one round.

**Expected failure.** `OldCheckpointReadingTest.aSearchIsNotRepeatedWhileTheReadingsStillDiffer`.

**Run again.** The first case, with the same seed, now rolled 18 nodes in 156 s, and every replica agreed.
