# Retiring a cell ended other cells' queries

Status: fixed

After a cell's sites had moved and it was stopped and fenced, another cell's lease there expired in 90 s, and its cores stayed withheld for a day. OP5 is the same fault.

Found by a tester that was a model, on real processes.

**Cause.** The lease rested on a term that only the old owner could grant. And the heir outwaited that owner's queries, though it had had none.

**Fix.** Once every living cell has logged the fence, nobody can hear of a write-off. A borrower that sees this within its term logs it (`Entry.KeepLoan`), and its leases on moved resources then need no term: the heir withholds whatever it reports. Cells also log which others have said that they hold nothing under a closed index (`Entry.Vacated`), and do not outwait those.

**Test.** `FencesTest.aRetiredCellsSitesKeepOtherCellsQueries`, and `aLoanThatMayHaveLapsedBeforeTheFenceIsNotKept` for the unsafe side.

**Run again.** Both scripts hold on real processes.

A cell that is stopped and not fenced for over 85 s is a lost owner, and the leases end as [they always did](../../docs/loans.md#when-a-cell-is-lost). Moving each lease on to a loan from the heir would close that too, and was not built. No Spin model covers `Entry.Vacated`.
