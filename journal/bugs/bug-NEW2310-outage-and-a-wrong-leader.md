# NEW2310. Events after an outage and a cut stay early if the leader's date is wrong too

Status: fixed

It is what [KN47](bug-KN47-events-on-wrong-days.md)'s fix leaves, and was found by reading. The same follows an election after the first clock is heard, but before most sites are.
A report that was read while the doubt lasted was wrong too.

**Cause.** The ledger inferred that a jump of the date was an old error, and not a pause, from the leader's own date at its election.

**Fix.** The leader [states each step](../stated-time.md), by its monotonic clock. What is still in doubt, or lies before a break that no clock measured, is reported as undated. Doubts that earlier releases ended with no correction left no trace, and stay as they are.

**Test.** `ReportedTimeTest.anOutageIsCorrectedThoughTheNextLeadersDateIsWrong`, `eventsAreUndatedWhileTheDoubtLasts`, and `usage_dates.py doubt` and `undated`.
The expected failure called the guessing code directly. Its successor runs a cell, and wants the true time and not merely some correction.
