# Too many leases killed the cell

Status: fixed

Found by a tester that was a model. 755,000 leases ran replicas with 1 GB heaps out of memory.

**Cause.** Nothing bounded live leases.

**Fix.** Every replica counts each lease's bytes from the log. Leases and undecided queries may fill a third of the cell's smallest heap, shared fairly, and past that new queries get 429. [The options](../size.md) are recorded.

**Test.** `SmallHeapIT.aCellThatIsFullOfLeasesRefusesNewQueriesAndServesTheRest`, `ActivityTest.theLeasesBytesOutlastACheckpointAndEndWithThem`. The first test is its case on real processes, with smaller heaps. Besides, 320 leases of 0.67 MB outlasted a failover and then expired, with 1 GB heaps.
