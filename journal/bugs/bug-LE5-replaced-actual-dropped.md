# LE5. A replaced query's `actual` figures were dropped

Status: fixed

Found by a tester that was a model. The old ID was completed with 900 GB and the new one with 100. Both got 200, and usage reported 100.

**Cause.** Figures travel in the release event, and a replaced query's is written at the replacement, before its holder completes it.

**Fix.** From `Capability.REPORTS_OF_REPLACED_QUERIES` on, the completion that frees the old room writes a `report` event, which usage adds up. That happens once, so a repeat counts nothing twice.
As with any lease, figures that come after its time has run out are not kept. The clients' `replace` still sends none: [NEW2008](bug-NEW2008-clients-replace-sends-no-figures.md).

**What lost.** Writing the release later would have changed what the audit and every reader of events rely on.

**Cost.** Readers of `/v1/events` meet a new type. The command line of 0.4.0 cannot read a history that has one.

**Test.** `SupersededPromisesTest.aReplacedQuerysFiguresAreKeptOnce`, and `MeterTest.figuresThatAreReportedAfterTheReleaseCount`.
