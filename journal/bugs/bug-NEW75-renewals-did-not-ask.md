# A caller that repeated `renew` on a waiting query was never admitted

Status: fixed

Every renewal got 202, even with the site idle, and at last 404. The released 00a83f6 admits it.

**Found by** a tester that was a model, on real processes.

**Cause.** Since [Q4's fix](bug-Q4-ghost-waiters.md) a waiter is booked only while somebody asks for it, and only a submit, a resume or a read counted.

**Fix.** A renewal counts too. `complete` still does not, since its caller wants no room: repeated on a waiter that would fit, it ends in 404. That answer is true, and nothing was reserved. To count it would admit and bill a query that its caller has finished with, so docs/api.md says to cancel one that waits.

**Test.** `GhostWaitersTest.aCallerThatRepeatsItsRenewalKeepsItsTurn` and `aRenewalBringsBackAQueryThatWasPassedOver`.
