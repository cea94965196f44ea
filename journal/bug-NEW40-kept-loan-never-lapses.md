# NEW40. A lost borrower's room does not come back if its lender was retired

Status: open

Found by a tester that was a model, on real processes.

A cell was retired while another's query held 80 of its site's 100 cores. That other cell was then lost. The cores were still withheld after 135 s, and `/v1/capacity` blamed the retired cell.
With the lender running, they came back after 96 s.

**Cause.** CE6's fix lets such a lease go on without a term (`Entry.KeepLoan`), so the heir counts the borrower's last gossip until it returns or is fenced.
The heir cannot simply drop it, since a borrower that is only cut off goes on renewing.

**Not tried.** Moving each such lease on to a loan from the heir.

**Expected failure.** `FencesTest.aKeptLoanComesBackWhenItsBorrowerIsLost`.
