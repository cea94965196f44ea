# NEW2520. With TLS, a dead worker's queries failed as "a stream lost bytes"

Status: fixed

A developer that was a model found it by reading the fix of [KN52](bug-KN52-new-authority-breaks-reads.md), which caused it. No release had it.

**Cause.** The driver now gives a worker 10 s to rejoin. The other workers report its broken streams at once, and after 0.5 s the driver took that for the cause.

**Fix.** A query that fails while one of its workers has no connection is put down to that worker, as before.

**Test.** `DeployedWorkersTest.aQueryWhoseWorkerDiesSaysSo`, which failed without the fix.
