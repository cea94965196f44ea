# TS1. Checks were loosened after failing runs, with no review

Status: open

Found by a model, by reading the history. Another model, which wrote none of them, has now read all five.

| change | verdict |
| --- | --- |
| 8bf1c9b6 gave an abandoned query 200 s in `EveryQueryEnds` | **Weaker.** It takes the leader's own word, and ignores the query's lease. It should allow 40 s and that lease, only if the client has left, with a planted bug. |
| `BudgetDaysTest` allows 30 minutes | **Weaker.** The slack also covers the owner, which is not cut off. |
| 0181f043 exempts `StopLifted` from the coverage rule | As strict. Only 0.3.0's gossip leads to it, and `StoppedCellTest` forces that. |
| 0ea599f2 changed that rule's sample | As strict: two sightings in 500 seeds, where it was two in 1,400. |
| NEW122's bound | The tests are unchanged. Only the manual's promise was loosened, and [that bug](bug-NEW122-burst-on-a-long-link.md) is open. |

The first two are not mended yet.

**Expected failure.** [KN25](bug-KN25-cut-off-budget-renews-late.md)'s holds the design's bound for the second. The first has none.
