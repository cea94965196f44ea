# `replay` refused `history`'s trace after `cell add`

Status: fixed

An ID such as `q@b:1` made `replay`, `what-if` and `advise` refuse the whole trace.

**Found by** a tester that was a model.

**Cause.** A replay founds its cells anew, and has no cell of that number.

**Fix.** `history` writes it as `q=1@b`, which is as long and stays distinct.

**Test.** `HistoryImportTest.anIdThatNumbersItsCellStaysDistinctAndNeedsNoSuchCell`. The first case holds.
