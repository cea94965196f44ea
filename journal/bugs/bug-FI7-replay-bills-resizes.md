# FI7. `replay` billed each replacement in full

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** A transfer of $100 that shrank twice was billed $297, under a budget of $120 that the same replay enforced. `--policy fair` refused both shrinks.

**Cause.** The summary, the report and the month each summed placements, and not the ledger's bills. The baselines ignored `replaces`.

**Fix.** The replay hands each observer the bill from the ledger's own event. A baseline plans a replacement in its predecessor's room, ends that, and takes the credit from the ledger's `Transfer`.

**Test.** `TrueFiguresTest.aReplacementIsBilledOnlyForWhatWasNotPaidUnderAnyPolicy`.
