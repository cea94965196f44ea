# AC17. A replacement of a query that was stopped for core-hours ends with no reason

Status: fixed

It was admitted, and expired with no `preempted`. Found by a tester that was a model, on real processes.

**Cause.** It inherited the old query's limit, but not the reason.

**Fix.** From level 6, the line's tab keeps the reason, and notes it for each replacement.

**Test.** `PaidPromisesTest.aReplacementOfAStoppedQuerySaysWhyItEnds`.
