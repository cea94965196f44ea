# GR2. A restored cell's open leases were billed for ever

Status: fixed

Found by a tester that was a model. A lease of 50 cores was held when its cell was lost. After the restore it showed as expired, but `usage` gave 2,760 core-seconds, and 3,966 in the next report.

**Cause.** A report counts held cores up to the end of its range. A lost cell's history has no release for such a lease, and never gets one.

**Fix.** In a restored cell's history, cores count only until its last decision or release. Reports for adjoining periods still add up.

**What lost.** Counting until the lease shows as expired would bill the whole outage and `--leases-end-in`, a day by default, for a holder that may have stopped at once. A report would also change
when the operator shortens that wait. The cost of the chosen rule: in a quiet cell, the hours between its last event and its loss are billed to nobody, since renewals are no events.

**Test.** `UsageIndexTest.aLostCellsOpenLeasesCountOnlyUntilItsHistoryEnds`.
