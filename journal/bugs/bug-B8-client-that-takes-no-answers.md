# A test of a client that takes no answers failed by chance

Status: fixed

`StalledReadersTest.oneThatSendsRequestsAndTakesNoAnswersIsDropped` once got no exception.

**Found by** CI.

**Cause.** The relay was wrong. Only a limit inside Netty dropped such a client, and TLS then went on reading its requests for 3 s, in which a quick machine sent them all.

**Fix.** `ClientConnections` drops it at once. The test is as it was.
