# NEW2289. The report oversizes a site for a history with quick resizes

Status: fixed

The true peak was 110 cores, which takes 14 servers. After three quick shrinks, the report advised 22.

**Found by** a tester that was a model, on real processes.

**Cause.** `Loads` and `Fills` held each stage for its whole `runs_s`, though its replacement ends it.

**Fix.** An admitted replacement takes back the rest of the old stage's time in both.

**Test.** `TrueFiguresTest.aResizedQueryCountsOnceInTheSizeThatASiteWanted`.
