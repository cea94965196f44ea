# NEW2283. In a replay, a wait makes a query's resizes `not_held`

Status: fixed

On a cluster's history, `what-if --max-wait-s 600` raised the refusals from 14% to 57%, though every query would run.

**Found by** a tester that was a model, on real processes.

**Cause.** Since FI4's fix, each resize is a line with a fixed time. If the first stage waited, the later ones came before it held anything.

**Fix.** `Successions` delays a replacement by as much as the query that it replaces was late.

**Cost.** That delay counts towards the replacement's wait. A stage that itself waits over 2 s past the end of the one before is still `not_held`, as any replacement of an ended query is.

**Test.** `TrueFiguresTest.theResizesOfAQueryThatWaitsComeAsMuchLater`.
