# Some paths ignored timeout_s

Status: fixed

Found by a tester that was a model. With the replicas paused and `timeout_s=0.1`, lists took 3.1 s, and events, moves and fences 4.1 s.

**Cause.** They chained steps that each had a fixed deadline.

**Fix.** `HttpExchange.respondWith`, through which all of them answer, gives 503 at the request's last moment. Lists give their cells no longer than the request has. A node now gives up after at least 1.8 s, where 2 s and its sweep passed the promise for `timeout_s=0`.

**Test.** `TopologyTest.noPathOutlastsItsTimeout`. Its case was run again on real processes, and holds.
