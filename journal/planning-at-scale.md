# Planning at 300 sites

The aim was a p99 under 1 ms, with no more value refused. Three changes were tried, and none was kept.

`testing/benchmarks/run planner.PlanningTime 3 wide:12 wide:100 wide:300` gives one thread's CPU time. Three runs on a quiet virtual machine with EPYC cores **miss the aim:**

| sites | mean µs | p99 |
| --- | --- | --- |
| 12 | 12 to 14 | 37 to 60 |
| 100 | 57 to 77 | 270 to 412 |
| 300 | 158 to 207 | 1,024 to 1,450 |

So the mean grows with the sites. At 300, searches for routes are 81% of it, and half of all is a link's first price in a plan. The p99 takes as long as nine median plans.

The trials ran on a busy machine.

| commit | at 300 sites: mean and p99 µs, beside the old planner's 361 and 2,289 | verdict |
| --- | --- | --- |
| "Head each search for its goal by the lowest bills", which is A* | 383, 2,651 | I expected a tenth of the time. Probably the links' rents outweigh their bills, so that the bills guide little. |
| "Stop improving a flow that fits after a few searches" | 333, 1,722, in a later run | It refuses more: 2.86% against 2.67% on `tail`, and 20.6% against 20.2% on `ocean`, at 300 sites in one cell. |
| "Keep links' prices and the heap's distances in flat arrays" | 369, 2,278 | No gain, nor on the quiet machine, as [at 12 sites](solver.md). |

Untried: taking an output's cheapest route unsearched when its price is negligible, as a727598 did, and a table of routes that many queries share. Both change placements.
