# NEW2491. A baseline admits the resizes of a query that it has refused or not yet started

Status: fixed

Found by a tester that was a model, on a real cluster's history. `replay --policy smallest-first` refused 14% of it, where `tollgate` and `cheapest` refused 43%, and ran a waiting job's stages out of order.

**Cause.** [NEW2283](bug-NEW2283-wait-breaks-a-resized-history.md)'s fix never reached the baselines, which planned a replacement of a query that was not running as a new query.

**Fix.** The baselines' lines go through `Successions` too, and a replacement of a query that is not running is `not_held`.

**Test.** `BaselinesTest.aResizeComesAsMuchLaterAsItsQueryHasWaited` and `aRefusedQueryIsNotResized`, which failed without the fix.

**Cost.** None.

**Run again.** The first case holds.
