# NEW2004. On a draining site, shrinks were admitted beyond the live workers

Status: fixed

Found by a tester that was a model. Two queries of 50 cores each shrank to 45, on a draining site with 50 cores alive.

**Cause.** Lost workers were noticed by comparing the live cores with the capacity, which is 0 while a site drains.

**Fix.** There, any report of a lost worker counts.

**Test.** `ResizeTest.aDrainingSiteTakesNoShrinkBeyondItsLiveWorkers`.
