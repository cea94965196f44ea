# NEW2489. A waiting query is cancelled though another holder waits to resume it

Status: fixed

Found by a tester that was a model, on real processes. One holder's `resume` was open, and another's came and timed out. The submitter's named `cancel` then rejected the ID for good.

**Cause.** The leader kept one time until which somebody waited to resume, and each `resume` overwrote it.

**Fix.** It goes by the requests that are open, and by when the last one ended. To keep the greatest time instead would have counted a resumer that had hung up.

**Test.** `WithdrawalsTest.aBriefResumeDoesNotHideOneThatIsStillOpen`, which failed without the fix.

**Cost.** None.

**Run again.** The first case holds on real processes.
