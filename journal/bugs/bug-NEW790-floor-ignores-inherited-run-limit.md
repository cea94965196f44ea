# NEW790. A replacement's floor ignores the `max_run_s` that it inherits

Status: fixed

Under a `max_run_s` of 30, a query was replaced after 15 s. The new one's floor needed 29.5 s, so it expired half done. Found by a tester that was a model.

**Cause.** The ledger kept the old query's limit, but the leader paced the new one for a whole `max_run_s`.

**Fix.** `Urgency` also has the limit that the ledger holds for the old lease. It runs down while the replacement waits.

**Test.** `DeadlinesTest.aReplacementsFloorEndsItWithinTheRunLimitThatItInherits` and `aReplacementsWaitUsesUpTheRunLimitThatItInherits`.
