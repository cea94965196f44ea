# NEW5180. `history` gives a query that was admitted after a wait its whole deadline

Status: open

**Found by.** A model's reading, while it fixed the bugs of the offline tools.

**How it showed.** Only in a test. A query that waited 40 s of a deadline of 60 s has 60 s again in the trace, so a replay can miss fewer than the cluster did.

**Cause.** No event records how long a query waited. Its floor hints at that, but also allows for its tenant's overruns.

**Cure to try.** Record the wait in `admit` and `reject`, at a new feature level, and date each line at its arrival. It was not tried.

**Expected failure.** `HistoryImportTest.aQueryThatWasAdmittedAfterAWaitKeepsOnlyTheRestOfItsDeadline`.
