# KN54. With Tollgate frozen, a Spark statement fails later than promised

Status: fixed

Tollgate's nodes are frozen while a Spark statement waits. It should fail within 10 s, but a try must first time out.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The client gives up only after a try has failed. [NEW203](bug-NEW203-outage-noticed-a-second-late.md) measured only killed nodes.

**Fix.** While every node is down, a call of the Java client that only reads ends with its patience, even during a try. Spark's probe is such a call.
Unlike the timer that lost in NEW203, it does not end a wait for a slow node that answers its health checks.

**Test.** `RetryTest.aReadOfFrozenNodesEndsWithItsPatience`. On real processes the statement had failed after 13.2 s.
