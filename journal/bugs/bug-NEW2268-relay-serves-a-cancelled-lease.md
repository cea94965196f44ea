# NEW2268. In an outage, a relay served a query that had been cancelled 15 s before

Status: fixed

A tester that was a model found it on real processes. [NEW2053](bug-NEW2053-idle-reader-refused-in-an-outage.md)'s fix had caused it.

**Cause.** The relay asked about an idle reader's lease only every 30 s, and in an outage trusted that old answer.

**Fix.** It asks every second for as long as it would serve the lease.

**Cost.** One request a second for each running query that has read at the relay, and not only for those that still read.

**Test.** `SharedLinksTest.aLeaseThatEndsWhileItsReaderPausesIsNotServedInALaterOutage`.
