# NEW2303. `advise` misjudged long jobs and resizes in a long trace

Status: fixed

Found by a tester that was a model, on real processes. It billed $30,330 for $8,640, hid a nightly peak, and invented 39% of refusals.

**Cause.** With slices of ten minutes end to end, a long job meets those of other hours and misses its own. A resize whose query was in another slice paid for all its data again.

**Fix.** If such queries have a twentieth of the bytes or the work, the trace is replayed whole. If it is too large for that, it is refused.

**Test.** `AdvisorTest.aTraceWithLongJobsIsNotCutToSlices`, and the two after it.

**Not chosen.** Keeping each line of resizes in its first slice mends the bills, but not the overlaps.

**Cost.** Such a trace takes several times as long, or must be shortened.
