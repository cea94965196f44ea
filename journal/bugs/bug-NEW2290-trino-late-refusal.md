# NEW2290. In an outage, the Trino router refuses after up to 30 s, not 10

Status: fixed

With two of three replicas killed or paused, HTTP 400 came after 10 to 30 s. Once the gateway gave up first, with an empty HTTP 500.

**Found by** a tester that was a model, on real processes.

**Cause.** By reading, the topology, the ID's home and the submit each get their own 10 s, and `Homes.ask` swallows its failure.

**Fix.** `Deadlines` gives a statement one patience for all three, beside its `max_wait_s`. A submit that is cut short is cancelled, and a late admission is not renewed.

**Test.** `DeadlinesTest`. The bug's script passed too.

**Cost.** An admission that takes longer than the patience, or than 5 s if that is less, is now given up even if its first try would have succeeded.
