# One past query of high value turned held room off

Status: fixed

After a query of one core and value 1e9 had run at a site, a large query waited there in vain among small ones.

Found by a tester that was a model, on real processes.

**Cause.** The value that a hold would turn away was estimated from a sum of recent values, with no cap.

**Fix.** That estimate is gone. A hold is weighed against each query as it comes (`Holds`).

**Test.** `WaitingTest.onePastQueryOfHighValueDoesNotStopRoomBeingHeld`.

**Run again.** Its script holds on real processes.

[Waiting](../waiting.md#the-third-design) has the trials.
