# A borrowed lease was lost with the borrower's leader

Status: fixed

While a site's owner was paused, a new leader of the borrowing cell answered every renewal with 503.

Found by a tester that was a model, on real processes.

**Cause.** A term was known only to the leader that had asked for it.

**Fix.** The borrower logs each term with readings of the agents' clocks, from which its next leader tells how much is left (`LoanTerm.inherit`).

**Test.** `AbsentCellTest.aNewLeaderKeepsALeaseWhoseOwnerIsAway`, `LeasesOutliveASilence`, and `heir.pml`.

**Run again.** `faults paused-owner` takes its steps on real processes, and passes.

**Cost.** One record for each term, and an agent's clock now falls under the 1% bound on rates. [Rebuilding loans](../loan-states.md) has the options that lost.
