# RP5. The report and `what-if` differ on an advised wait

Status: fixed

A trace ends busy, and its report advises a wait. Of six pairs of queries, the report had 8.3% refused with that wait, and `what-if --max-wait-s 60` none. The tester's own trace gave 40% and 20%, which was not repeated.

**Found by** a tester that was a model.

**Cause.** The report's trial let no query wait past the last arrival, and `what-if` does.

**Fix.** The trial is now the same replay as `what-if`'s. Queries that get in after the last arrival are left out only when changes are ranked, and the report gives the refusals that way too.
To cut `what-if`'s waits short instead would have shown no gain for a batch that arrives all at once.

**Test.** `TrueFiguresTest.anAdvisedWaitHasTheFiguresOfWhatIfThoughTheTraceEndsBusy`.
