# `may_run` was true with no time promised

Status: fixed

A cut-off borrower said `may_run: true` and `remaining_s: 0` of a long lease whose site had gone to another query.

Found by a tester that was a model, on real processes.

**Cause.** `may_run` meant only that the lease had not ended in the borrower's ledger.

**Fix.** It is true only while `remaining_s` is above 0. What it used to mean is `QueryRecord.held()`, and `Record.held` in Python.

**Test.** `AbsentCellTest.aLeaseWhoseLoanHasLapsedMayNotRun`, `HoldersFit`, and a rule of the audit.

**Run again.** `faults lapsed-lease` takes its steps on real processes, and passes.
