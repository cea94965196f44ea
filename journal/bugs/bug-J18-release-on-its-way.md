# Room whose release had been acknowledged was called full

Status: fixed

A client completed a query at one cell, asked another for the same room, and got a final `no_capacity` if that room had turned anyone away in the last 20 s.

Found by a reading of the tests' history.

**Cause.** Only the first query to find a resource full waited for news, so that overload made nobody wait.

**Fix.** Every refusal for a site, link or quota of which another cell holds some waits for the news, 0.5 to 0.75 s (`TimeoutPolicy.newsAwaitedUntil`).

**Test.** `LateNewsTest.roomWhoseReleaseWasAcknowledgedIsThereHoweverOftenItWasFull`, and the test after it.

**Run again.** Its first case was not run again on real processes.

**Cost.** Those refusals are that much slower, and each is planned at least twice. The wait is a bound on time and no proof: news that is later still can cause a needless refusal, but never an admission. Within one cell a release is applied before it is acknowledged, so the deleted test of a completion that was still on its way from its client did not come back. Its successor between cells is in `LateInputsTest`.
