# ST5. The leader hands over, for ever, to a preferred replica that cannot win

Status: open

Two replicas of five are down, and the preferred one is cut from one of the other two. The leader gives the lead away every 18 s, and wins it back 2 to 7 s later. Each time the cell stalls and every wait starts again, so a query with `max_wait_s` 30 was undecided after 90 s.

**Found by** a tester that was a model, on real processes.

**Cause.** `LeaderTransfer` asks only whether the preferred replica keeps up, and not whether it reaches a majority. A failed handover does not lengthen the next wait.

**Right.** The leader keeps the lead. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts ST5`. That script has not yet been seen to show it in its present form.
