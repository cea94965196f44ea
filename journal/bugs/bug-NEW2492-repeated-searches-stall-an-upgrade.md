# NEW2492. Repeated searches for a reading stall a cell during an upgrade

Status: fixed

A tester that was a model found it on real processes, in the fix of [NEW2200](bug-NEW2200-lapsed-lease-comes-back.md). A loan had lapsed since 0.4.0's checkpoint. Under load and on saturated cores, the upgraded cell then answered nothing for 13 minutes.

**Cause.** Each admission that the ledger refused began a new search, and each round of a search applies the whole log again.

**Tried.** 0.5.0 began [fewer searches](bug-NEW2488-cancelled-resize-stops-an-upgrade.md), but one for each refusal while some reading still differed.

**Fix.** The search is gone. [The migration](../old-data-migrates-once.md) applies the log once at a replica that has all of it.

**Test.** `OldDataTest.everyAdmissionIsKeptHoweverManyLinesAreInDoubt`.
