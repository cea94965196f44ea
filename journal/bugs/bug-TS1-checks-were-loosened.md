# TS1. Checks were loosened after failing runs, with no review

Status: fixed

Found by a model, by reading the history. Another model, which wrote none of them, has now read all five.

| change | verdict |
| --- | --- |
| 8bf1c9b6 gave an abandoned query 200 s in `EveryQueryEnds` | **Weaker.** It takes the leader's own word, and ignores the query's lease. It should allow 40 s and that lease, only if the client has left, with a planted bug. |
| `BudgetDaysTest` allows 30 minutes | **Weaker.** The slack also covers the owner, which is not cut off. |
| 0181f043 exempts `StopLifted` from the coverage rule | As strict. Only 0.3.0's gossip leads to it, and `StoppedCellTest` forces that. |
| 0ea599f2 changed that rule's sample | As strict: two sightings in 500 seeds, where it was two in 1,400. |
| NEW122's bound | The tests are unchanged. Only the manual's promise was loosened, and [that bug](bug-NEW122-burst-on-a-long-link.md) is open. |

**Fix.** `EveryQueryEnds` allows an abandoned query 40 s and its own lease, and by then no client's call may be open. `LimitsOfChecksTest` plants a leader that keeps one just under and just over that.
`BudgetDaysTest` again gives the owner 2 minutes. The cut-off borrower gets one minute beyond what its clocks explain, which [KN25](bug-KN25-cut-off-budget-renews-late.md) works out.

**What that found.** The stricter test failed `DatesAreTrue`: [NEW2202](bug-NEW2202-doubt-after-a-stopped-clock.md). We fixed the leader, and left the test.
