# NEW5180. `history` gives a query that was admitted after a wait its whole deadline

Status: fixed

**Found by.** A model's reading, while it fixed the bugs of the offline tools.

**How it showed.** Only in a test. A query that waited 40 s of a deadline of 60 s has 60 s again in the trace, so a replay can miss fewer than the cluster did.

**Cause.** No event records how long a query waited. Its floor hints at that, but also allows for its tenant's overruns.

**Fix.** From feature level 6, an `admit` has `waited_s` if its query has a deadline and waited a second or more. `history` puts that in the line, as it does for a refusal. Older events stay as they are.

**Lost,** by argument. Dating the line at its arrival, which would change the order of every trace. And recording every wait, which costs bytes in each record of an overloaded cell.

**Tests.** `DeadlinesTest.theHistorySaysHowMuchOfItsDeadlineAQueryHadUsed` and `HistoryImportTest.aQueryThatWasAdmittedAfterAWaitKeepsOnlyTheRestOfItsDeadline`.
