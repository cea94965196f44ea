# Two cells together admitted more than a site's live workers had

Status: fixed

Just after a worker died, two borrowers each admitted 16 cores on their idle loans: 172 were reserved of 160 alive.

Found by a tester that was a model, on real processes.

**Cause.** Each checked the site's health against the others' use as last gossiped, and not against what they had on loan.

**Fix.** The owner gossips all that it has reserved or lent. At a site that has lost workers, a borrower admits nothing until it has heard, since the loss, that this fits (`BorrowedLoan.fitsItsHealth`).

**Test.** `SiteHealthTest.twoBorrowersTogetherStayWithinTheLiveWorkers`.

**Run again.** Its script holds on real processes.

**Cost.** Just after a loss of workers, other cells' queries there wait for idle loans to be recalled. Gossip has one more figure for each resource.
