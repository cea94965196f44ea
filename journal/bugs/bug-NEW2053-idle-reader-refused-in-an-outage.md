# NEW2053. In an outage, a relay refused a reader that had paused for 10 s

Status: fixed

A tester that was a model found it on real processes. It got 503, under a lease that the relay had confirmed for ten minutes.

**Cause.** After a pause the relay asks the cluster again, and took no answer for a refusal.

**Fix.** With no answer, the time that was last promised stands.

**Test.** `SharedLinksTest.aReaderThatHasPausedGoesOnInAnOutageWhileItsLeaseHasTime`.
