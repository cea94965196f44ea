# A loan that had never had a term never lapsed

Status: fixed

A cell that was lost just as the feature level rose kept its loans until it was fenced.

Found by a reading of the code.

**Cause.** Only a borrower's request started a term.

**Fix.** The ledger assumes a term for any loan that has none (`Lapses.assumeTerm`).

**Test.** `AbsentCellTest.theLoanOfACellThatNeverAskedForATermLapsesToo`, and `LapsesTest`.

**Run again.** Its first case was not run again on real processes.
