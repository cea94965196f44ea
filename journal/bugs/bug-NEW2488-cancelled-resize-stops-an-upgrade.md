# NEW2488. A cancel that races with a resize stops a sound cell during an upgrade

Status: fixed

A tester that was a model found it on real processes, in the fix of [NEW2200](bug-NEW2200-lapsed-lease-comes-back.md). No release had it.
A checkpoint of 0.4.0 had ten unfinished replacements, and a loan had lapsed since. A user then cancelled a query while it was being resized, and every upgraded replica of the cell stopped.

**Cause.** Any admission that the ledger refused was taken for one that another reading might have admitted.

**Fix.** Only a refusal that a lapse can explain is in doubt: for lack of room, or since the replaced query has expired. One whose query was cancelled, completed, replaced or resumed, or that breaks a cap or its bill, would be refused by every reading.

**Test.** `OldCheckpointReadingTest.aReplacementThatEveryReadingRefusesStopsNobody`. Its three cases failed without the fix.

**Cost.** None. A race with an expiry or with a loss of room can still stop a replica needlessly, as NEW2200 says.

**Run again.** The first case holds on real processes.

**Since then,** [the migration](../old-data-migrates-once.md) has replaced the readings and their tests.
