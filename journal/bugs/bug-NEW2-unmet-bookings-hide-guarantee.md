# Bookings that could not be met hid guaranteed cores

Status: fixed

While three cells raced for a site's shared cores, 53.6 of a tenant's 60 idle guaranteed cores seemed free, and its query was refused. A first fix only made that query wait a moment.

Found by a tester that was a model, on real processes.

**Cause.** The owner counted what its own bookings lacked up to the site's idle cores, which include the guarantees, and likewise a borrower's need up to its loan of the site.

**Fix.** Both count at the site only as far as they could be met in its pools (`Lender.wanted`, `LentLoan.use`).

**Test.** `LateNewsTest.cellsThatRaceForASitesSharedCoresHideNoGuaranteedOne`, which watches every offer during a race.

**Run again.** Its first case was not run again on real processes.
