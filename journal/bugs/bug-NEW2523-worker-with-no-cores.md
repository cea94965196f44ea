# NEW2523. With more workers than servers at a site, some queries of `load --execute` never end

Status: fixed

Found by a tester that was a model, on real processes, with one server and two workers at each site. It did not show in every run.

**Cause.** The second worker stands for no server. It was still the freest whenever the first was fully booked or late with its heartbeat, and a task there never computes.

**Fix.** Only a worker that has cores is given work that needs them.

**Test.** `WorkerPoolTest.aWorkerThatStandsForNoServerIsGivenNothingToCompute`, which failed without the fix.

**Cost.** None.
