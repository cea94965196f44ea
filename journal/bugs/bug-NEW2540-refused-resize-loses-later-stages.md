# NEW2540. A refused resize that may wait makes a replay lose the query's later stages

Status: fixed

Ten queries each asked in vain to grow, and then shrank twice. On that history, `what-if --max-wait-s 20` raised the refusals from 25% to 75%, all `not_held`.

**Found by** a tester that was a model, on real processes.

**Cause.** Since [NEW2308](bug-NEW2308-earlier-refused-resizes.md)'s fix, a resize came only after the answer to the one before, and later by all of that one's wait. The running stage had ended by then.

**The same mistake elsewhere.**

- With no wait at all, a burst of refusals put the next stage off if the replay answered them more slowly than the cluster had.
- A baseline let the growth wait on, and admitted it in place of the later shrink.
- A baseline's report did not end a refused resize that it had admitted when the next replaced it.

**Fix.** `ResizeWaits` ends a resize's wait when the next for the same ID is due. `Successions` times that next one by the running query alone.
`history` lets a stage run until a replay can have answered its refusals. The baselines tell their observers which ID was replaced.
Cancelling the waiting resize would have needed no reading ahead, but its refusal would not name the resource that was short.

**Cost.** After a resize that may wait, a replay keeps the lines of that wait in memory, for at most an hour of the trace or the resize's `runs_s`. In a trace from `history`, the next resize always comes within that.

**Test.** `WaitingResizesTest`, and `HistoryImportTest.aStageOutlastsABurstOfRefusedResizes`.

**Run again.** The tester's script holds on real processes: 25% before and after.
