# NEW2304. The replay of a history refused steps that ran back to back

Status: fixed

Found by a tester that was a model, on real processes. It refused 9 and 13 of 30 steps, of which the cluster had refused none.

**Cause.** The time between a query's events includes messages and commits, and the replay added its own.

**Fix.** `history` takes off `runs_s` what a replay will add, by the topology's round trips.

**Test.** `HistoryImportTest.stepsThatRanBackToBackDoNotOverlapInAReplay`. The exact times in two older tests there fell by 5 ms.

**Not chosen.** A short wait for each admitted query hides the overlap, but adds up along a long pipeline.
