# A late loan was called `unreachable`

Status: fixed

With round trips of 600 ms or more and no fault, a query whose loan had first to be recalled from a third cell was rejected for good as `unreachable`.

Found by a reading of the tests' history.

**Cause.** A booking that ran out of time was always blamed on something that did not answer.

**Fix.** One that lacks only loans from cells that answer gets a message which says so, and moves no price (`Refusals.lateLoan`). Its reason was `no_capacity` at first, which was false: see [KN31](bug-KN31-far-idle-room-called-full.md). With a `max_wait_s` it is admitted when the loan comes.

**Test.** `LateNewsTest.aLoanThatMustFirstBeRecalledFromAfarIsDecidedInTimeAndServesAQueryThatMayWait`. `ScenariosTest.theyGrabItWhileLoansAreLateToo` has floors of 10% and 50%, in place of 0%.

**Run again.** Its first case was not run again on real processes.

A query that may not wait is still refused. We first waited 4.5 s for such loans, which admitted it. But that broke the promise of a decision within 2 s of `max_wait_s`, and with news a second late no loan can come in that time. So we took it out again: a client that would rather wait can say so.
