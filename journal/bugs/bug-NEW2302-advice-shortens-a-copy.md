# NEW2302. `advise` cut a needed copy from 30 days to 1

Status: fixed

Found by a tester that was a model, on real processes. It said that the copy stayed. Every weekly report was then `never_fits`.

**Cause.** Only a copy with no days left counted as dropped, and reads that differ only in their days counted as one kind.

**Fix.** A shortened copy can be spared as a dropped one can, and days are part of a read's kind.

**Test.** `AdvisorTest.aCopyIsNotShortenedIfTheSlicesMissItsLongReads`.
