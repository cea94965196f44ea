# NEW2290. In an outage, the Trino router refuses after up to 30 s, not 10

Status: open

With two of three replicas killed or paused, HTTP 400 came after 10 to 30 s. Once the gateway gave up first, with an empty HTTP 500.

**Found by** a tester that was a model, on real processes.

**Cause.** By reading, the topology, the ID's home and the submit each get their own 10 s, and `Homes.ask` swallows its failure.

**Cure, not tried.** The three share one deadline.

**Expected failure.** `testing/bugs/run --scripts NEW2290`.
