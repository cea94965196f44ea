# RB6. A query that 0.2.0 admitted is billed again when it shrinks

Status: fixed

0.2.0 admits an hour's query with a bill of $8, of a budget of $10. After the upgrade, a replacement with half the cores and half the data gets `over_budget`.

**Found by** a tester that was a model, on real processes.

**Cause.** A lease from below feature level 2 has no `Transfer`, and the upgrade makes none.

**Fix.** When the level rises to 4, the ledger gives each such lease its `Transfer`, counted from the time of its admission in the history (`RECOVERED_BILLS`).

**What failed.** The script still showed the bug, since it asks in the moment between levels 3 and 4. Level 3 is frozen, so a replacement of such a lease now gets 503 until the level is 4.

**Test.** `StateOfLevelOneTest.aReplacementHasTheCreditOfAnOldLeaseForDataThatCannotHaveMoved` and `OldBillsTest`.

**Cost in formats.** The rise to level 4 reads each such admission from the history, and stores its transfer.
