# NEW40. A lost borrower's room did not come back if its lender was retired

Status: fixed

Found by a tester that was a model, on real processes.

A cell was retired while another's query held 80 of its site's 100 cores. That other cell was then lost. The cores were still withheld after 135 s, and `/v1/capacity` blamed the retired cell.
With the lender running, they came back after 96 s.

**Cause.** CE6's fix let such a lease go on without a term, so the heir counted the borrower's last gossip until it returned or was fenced.
The heir could not simply drop it, since a borrower that is only cut off goes on renewing.

**Fix.** The lease moves on to the heir's terms (`KeptLoans`). The borrower gets a fresh term from the heir, logs `Entry.PassOn`, and from then on lists the closed index and its pins in each request. Once the heir has written such a term off, it counts only the pins. If the heir is retired in turn, the lease moves on again.

**Test.** `FencesTest.aKeptLoanComesBackWhenItsBorrowerIsLost`, and the two tests after it. `testing/spin/loans/pass_on.pml` models the step, with five planted bugs.

**Run again.** The tester's script holds on real processes.

**Cost.** Such a lease now ends if its heir is away for over 85 s, as any lease on a loan does.

**Weighed.** Listing the index before the record is logged would close a gap of one round trip, but a borrower whose site moves again could then be bound to an heir that it no longer asks. A real loan from the heir needs room that is withheld for this very lease.

Only a borrower that lives can pass a loan on. What that left was [NEW115](bug-NEW115-loan-not-passed-on.md).
