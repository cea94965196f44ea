# The solver

The problem: place one query, as a min-cost multicommodity flow with convex costs, hard capacities and some work that
must go to one site, in about 20 µs on 12 sites. OR-Tools needs 6 to 26 ms for the same problems, so a general solver
was out. [docs/placement.md](../docs/placement.md) describes the result and holds today's figures. The times below
were taken on a busy machine, and compare only within one table.

## The method

Three designs were weighed. Only the third was built as a product; the first was built as a throw-away, below.

| design | for | against |
| --- | --- | --- |
| Slices: cut each input into up to 16, and give each its cheapest path | Short | One search for each slice. It cannot move a slice aside for another input, and a failure proves nothing. |
| Shifting flow between paths by Newton steps, as in traffic assignment | Uses the smooth curves | It stalls where two inputs share a full link, so tight cases need a second, exact solver. |
| Simplex on piecewise linear curves, with routes generated as needed | One mechanism gives the optimum, feasibility, proofs and blockers. Its solutions have few parts. | Rounding errors, and the error of the segments |

The simplex is cheap here because its matrix has a row only for each split. Most queries have none, and then the whole
solve is one pruned Dijkstra search for each input. Overflow is a last, very steep segment, so there is no first phase,
and a failed search ends at the nearest miss. Sites for unsplittable work come from Benders' cuts, since the prices of
each solved flow bound the cost of every other choice.

## What went wrong

**Cycling.** On `ocean` under `cheapest`, one plan in 10,000 took over 5 ms and ended at the limit on steps. The trace
showed two links trading places for ever. Their prices, near 1e-7, were differences of penalties near 1e4, and so were
noise. Gains are now ignored below 1e-13 of the largest price in the basis, and below 1e-9 of the penalty while the flow
overflows. The slowest plan in 10,000 fell to 0.4 ms, and the mean from about 50 µs to 27.

**Segments tuned on the wrong curve.** On the fixed curve, with segments 1% to 6% of a resource wide, the cost was
0.04% to 0.13% above OR-Tools' optimum, and no constant mattered: doubling the widest segment gave 0.07% to 0.21%. On
the learned prices the gap was 0.5% on `day` and 1.1% on `tail`. The first guess was that the narrowest segment missed
the steep wall. It was wrong: narrowing it changed little. The segments below the wall were too coarse.

Mean gap on contested queries, against this solver at very fine settings, and µs for one solve (seed 2):

| widest, narrowest, share of the headroom | day | tail | ocean |
| --- | --- | --- | --- |
| 8%, 1%, 1/4 | 0.71%, 15 | 1.44%, 19 | 0.17%, 24 |
| 8%, 0.1%, 1/4 | 0.59%, 19 | 1.34%, 24 | 0.17%, 29 |
| the same, with a stopping gap of 0.3% for 2% | 0.57%, 16 | 1.31%, 21 | 0.14%, 27 |
| the same, with segments that start at 1/4 of the query, and then triple | 0.22%, 19 | 0.54%, 24 | 0.16%, 26 |
| 4%, 0.2%, 1/10 | 0.12%, 18 | 0.25%, 24 | 0.05%, 29 |

The last row took `ocean` to 24 µs a plan on average, mostly in walking large transfers across small segments. On a
longer stretch of the same traces:

| change | day | tail | ocean |
| --- | --- | --- | --- |
| none | 0.18%, 17 | 0.48%, 22 | 0.06%, 28 |
| no segment under 4% of the query | 0.18%, 16 | 0.49%, 20 | 0.14%, 23 |
| no segment under 8% of the query | 0.21%, 16 | 0.57%, 20 | 0.35%, 21 |
| **4%, a stopping gap of 5%, and two fruitless choices of sites for three** | 0.31%, 15 | 0.67%, 18 | 0.21%, 20 |

The stopping gap is a bound that assumes prices stand still, so the true loss is a small part of it. One fruitless
choice was too few: on the fixed curve the worst gap on `day` rose from 2% to 12%.

## Where the time went

The search on the idle estate, needed for the threshold, was 35% to 41% of the time. A query whose whole cost is under
its value is admitted whatever that search finds. If it also runs at its copies, the search is now skipped: `day` went
from 16 µs to 12, `ocean` from 23 to 18 and `wide` from 70 to 55, on the fixed curve. No verdict changes.

At 100 sites two thirds of the time went to searches for the routes of outputs and joins, and half to looking up prices for the
first time. Keeping trees between queries would save much of that. It was not built: prices depend on the query's
duration, and a planner with no memory is easier to test.

A link's bill is a lower bound on its price, so a search now skips the links that the bill alone rules out. In a leader at
its peak rate, finding the next nearest site fell from 7% of the thread to under 2%. In replays, two alternating runs gave 14.0 and 14.5 µs
before and 13.0 and 13.2 after on `day`. On `ocean` it gained nothing: 16.4 and 15.8 before, and 16.5 twice after.

## Looking for a tenth more, with the same placements

`ocean` takes 22 µs on one machine and 13 on another, and the aim is 20. A mean plan there makes 1.2 searches, restarts
10 trees, settles 54 sites, opens 35 curves and takes 1.1 simplex steps. No method has over 7% of the profile.

Runs on a shared machine differed by 20%, so the old and the new planner were put in one JVM. Both got every query of a replay
(seed 4), and took turns to go first. Against itself the planner scored 1.00. These are the new time over the old, on the faster machine:

| change | day | ocean | tail | wide | verdicts that differ |
| --- | --- | --- | --- | --- | --- |
| a flat array of link prices, with reachability folded in | 1.02 | 1.01 | 1.01 | | none |
| that, plain comparisons for `Math.min` and `max`, and fewer divisions in a step | 1.00 | 1.00 | 1.00 | | none |
| no simplex and no search for sites if only first segments were seen | 0.98 | 0.99 | 0.98 | | none |
| that, and no branches in the heap or in the choice of links | 1.00 | 1.00 | 0.99 | 0.95 | none |
| the third, with a link priced only when its site tops the heap | 1.04 | 1.10 | 1.07 | | 1 to 3 in 10,000 |

None was kept: none pays for its lines, and none could be timed on the slower machine. Commit 366322e has the fourth. I expected the third to save a
tenth. The likely reason that it does not is that the time goes into the first touch of each curve, and the work that it skips
only repeats what is in the cache.

`Math.expm1` is a native call and was 4.5% of the profile, though for links its result was multiplied by 0. They now skip it. In turn on a
noisy host that made no difference that could be seen: `ocean` took 26.7, 26.0 and 29.7 µs before, and 30.1 and 25.1 after. A third run timed out.
Wider segments for large queries took `ocean` from 23 µs to 21 above, but they change placements.

### Replay at 120 sites

One cell replays `blink` at 8,900 queries a second on 120 sites and 33,000 on 12, once compiled. The first 40,000 queries
run at 6,000 and 15,000. The larger estate ran under a profiler. At 120 sites the planner is 56% of the time, most of it the searches for the routes of outputs and joins.
Then come the recount of endings for the prices, at 10%, and the scheduler's heap, at 5%. With a cell for each region of `wide`, the planner is
28%, and most of the rest is the leaders' news and probes.

| tried on `wide`, for 80,000 queries | seconds, side by side | output |
| --- | --- | --- |
| a ring of shallow heaps in the scheduler | 36.7 against 34.8 | the same |
| the parallel collector and huge pages | 34.6 against 34.5 | the same |

Neither was kept. A search that heads for its goal should save more, but it breaks ties another way, and so changes the output.

## Large queries

The first guess at first ignored room for splittable inputs, and left the simplex to repair it. With 256 inputs and 20%
of slack on every resource, the steps ran out in 20 cases of 20. Favoring room in the first guess placed 10 of them, and
made ordinary queries about 5% quicker. Ten times the steps placed 15 without that change, but took up to 140 ms on the
leader's thread, so the limit stayed.

One input that takes 30% of an idle estate of 100 sites is placed, but at twice the cost that ten times the steps
reach. Each round adds one site, and then rebalances all the others.

## Slivers

Under `cheapest`, `day` had 8,330 parts under 2% of their input. Merging them, or growing them to 2% where that is all
that fits, left 742. Growing has a price: the largest gaps on random cases, up to 4.7 times a bill of under a tenth of a
cent, are of this kind.

## An exact `cheapest` is a weaker baseline than a crude one

`cheapest` refused more than an earlier rough model had, which looked like a bug. A throw-away planner (up to 16 slices,
one route for each, and one route for an unsplittable input) settled it:

| planner | day: refused | work | ocean: refused | work |
| --- | --- | --- | --- | --- |
| slices | 6.2% | 82.8% | 16.9% | 70.9% |
| exact | 7.6% | 82.5% | 21.1% | 66.7% |

The likely cause is that the exact solver finds room for a large transfer by taking the last kbit/s of several links,
and small queries then cannot send their outputs. That was not isolated: hiding 0.2% of a query's rate on each link
gained only 0.3 points on `day` and 0.6 on `ocean`. `cheapest` stays exact, since that is what its name says. A claim against it should
also be held against the first row.

## Figures under the first prices

These stood in docs/placement.md. They date from before the prices were replaced.

All are one thread's CPU time on JDK 17. The times for one plan are from a virtual machine with 32 AMD EPYC cores, and the rest
from a 32-core Xeon that other programs kept fully busy. The workloads are
[generated](../docs/workloads.md) with seed 3, and replayed in one cell.

### Time for one plan

`testing/benchmarks/run planner.PlanningTime 3 day ocean storm tail wide`

| workload | sites | mean µs, over six runs | median | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| day | 12 | 16.8 to 18.4 | 14.8 | 64 | 126 |
| ocean | 12 | 21.5 to 24.0 | 14.0 | 143 | 231 |
| storm | 12 | 16.3 to 17.9 | 14.4 | 58 | 112 |
| tail | 12 | 18.3 to 20.7 | 17.0 | 69 | 128 |
| wide | 100 | 65.7 to 71.1 | 55.6 | 282 | 675 |

The last three columns are medians over the runs. Each run had four cores to itself, and the demo ran on two others. The aim
of 20 µs at 12 sites is missed on `ocean`, and in three runs of `tail`. The machine matters: another with AMD EPYC cores
took 12.5 µs on `day`, 12.7 to 15.2 on `ocean` and 12.4 on `tail`, under a profiler. A third missed the aim on
every shape in some of five runs: 18 to 30 µs at 12 sites, and 79 to 102 at 100.

`testing/benchmarks/run jmh PlannerBenchmark -f 1 -wi 3 -w 1 -i 5 -r 1` times the planner alone, on a busy estate: 15.0 ± 6.8 µs on
`day`, 19.0 ± 2.6 on `ocean` and 76.5 ± 6.7 on `wide`.

### Against OR-Tools

These are contested queries: refused, split, or costing at least a tenth of their value above idle. OR-Tools solves a
model of flows on links, with GLOP, or SCIP if some work is unsplittable. The gap is against 48 segments for each curve.
Its time is for 8 segments, and leaves out building the model. "Missed" counts placements that only OR-Tools found.

```
testing/benchmarks/run planner.SolverComparison 3 day:tollgate:20 ocean:tollgate:80 storm:tollgate:60 tail:tollgate:16 \
    wide:tollgate:500 ocean:balance:100
```

| workload | policy | queries | fit | missed | mean gap | worst gap | planner µs | OR-Tools µs | ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| day | tollgate | 439 | 439 | 0 | 0.21% | 2.7% | 15 | 6,185 | 424 |
| ocean | tollgate | 283 | 280 | 0 | 0.23% | 4.8% | 21 | 26,423 | 1,235 |
| storm | tollgate | 283 | 256 | 0 | 0.20% | 2.2% | 19 | 9,082 | 491 |
| tail | tollgate | 392 | 392 | 0 | 0.66% | 5.0% | 21 | 8,148 | 383 |
| wide | tollgate | 35 | 35 | 0 | 0.28% | 1.7% | 105 | 493,939 | 4,719 |
| ocean | balance | 236 | 118 | 0 | 0.42% | 26.4% | 47 | 13,280 | 284 |

`AgainstExactSolverTest` holds feasibility, cost and reasons against OR-Tools on small random cases in every build.

### The largest queries

`testing/benchmarks/run planner.LargeQueries` builds each case on 100 sites around a hidden placement. Every resource has free
only what that placement needs, times the slack. The cases are splittable, mixed, unsplittable and joined, 20 of each.

| inputs | slack 10 | slack 2 | slack 1.2 | slowest plan, refusals at slack 0.9 included |
| --- | --- | --- | --- | --- |
| 32 | 80 of 80 placed | 80 of 80 | 80 of 80 | 14 ms |
| 256 | 80 of 80 | 76 of 80 | 19 of 80 | 26 ms |

So a query of hundreds of inputs that only just fits can be missed, and gets a retryable `no_capacity`. A query that
spreads over dozens of sites can also reach the limit on steps, and is then placed at well above the least cost.
