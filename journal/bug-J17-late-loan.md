# A late loan was called `unreachable`

Status: fixed

With round trips of 600 ms or more and no fault, a query whose loan had first to be recalled from a third cell was rejected for good as `unreachable`.

Found by a reading of the tests' history.

**Cause.** A booking had 1.5 s for its loans, whether or not their owners answered.

**Fix.** A booking that lacks only loans from cells that answer is planned again until 4.5 s after `max_wait_s` (`TimeoutPolicy.awaitLateLoans`).

**Test.** `LateNewsTest.aLoanThatMustFirstBeRecalledFromAfarIsWaitedFor`. `ScenariosTest.theyGrabItWhileLoansAreLateToo` has a real floor again, in place of 0%.

**Run again.** Its first case was not run again on real processes.

**Cost.** Such a decision comes up to 5 s after `max_wait_s`, where the manual gave 2 s for all. With news a second late no loan can come in 2 s, so one of the two had to give.
