# NEW2002. A replacement could grow past a lowered quota

Status: fixed

Found by a tester that was a model. A quota fell from 100 cores to 20. A query of 90 shrank to 10, kept the old ID open, and was then replaced by another of 90.

**Cause.** A replacement was planned as if its quota had room for all that its line still kept.

**Fix.** Only what the query that it replaces holds is excused. A move at the same size stays allowed, since a query at a failed site has no other way to go on. The manual now says so.

**Test.** `ResizeTest.aQueryCannotGrowBackPastALoweredQuota`.
