# Planning at 300 sites

The aim was a mean of 60 µs with a short tail, no more value refused, and a bill at most 2% higher.
A plan took 160 to 360 µs. Searches for routes were 81% of it, and half of all was a link's first price in a plan.

Times are one thread's CPU time, on an EPYC machine that others kept busy, so they vary by a third between runs. Counts of
curves opened and sites expanded do not, and decided most trials. `wide:300` is `wide` on 300 sites in one cell.

## What was built

1. **A subgraph for each query** (`Subgraph`), of about 24 sites. The solver is the same, and goes by present prices, so
   residency, drains and dead links need no new code. The sites come from three kinds of shared tree: toward each site at recent
   prices, toward each site by the bill, and toward cheap cores. That last is one search from all sites at once for each power of
   two of cores per kbit/s, which spares a tree from each of 300 copies.
2. **Trees are a function of a snapshot** that the leader takes when prices step. Any thread may make one, and the result is the same. Snapshots
   are spaced by the count of plans, since a tree costs as much as a plan.
3. **A ceiling** (`Ceiling`). Before a query is refused as `congested`, the search goes on in the whole graph, but only until the flow's dual
   prices prove that nothing is cheap enough.
4. **Cuts** (`Bottlenecks`). A set of up to 32 sites is grown from the overflow by its widest links, until its sums rule the query out.
5. **Bounds from the topology alone** (`LeastTransfers`) prove that a tenant's bandwidth or budget is too little.
6. **Nothing sized by the estate:** curves come from a pool, searches clear only what they saw, and an `Overlay` is in pages. A refusal no longer
   asks all 22,000 resources whether they answer, but only whether its search met one that did not.

## Results

`testing/benchmarks/run planner.PlanningTime 3 wide:12 wide:100 wide:300`, three runs of each in turn, in µs:

| sites | mean before | after | p99 before | after |
| --- | --- | --- | --- | --- |
| 12 | 12.8, 14.8, 13.1 | 13.0, 12.7, 11.1 | 64 to 75 | 51 to 60 |
| 100 | 59, 61, 63 | 35, 33, 27 | 311 to 337 | 170 to 204 |
| 300 | 174, 168, 197 | **63, 57, 69** | 1,104 to 1,251 | 505 to 596 |

So the mean is at the aim and not safely under it, and the tail is only halved. Three runs of a slightly earlier commit gave 73, 54 and 61.

In one run each of `stand-in slow=0 settle=4 seconds=4`, a plan took 141 µs before and 49 after. It refused 4.53% and 4.61% of the value, and the bill rose by 1.7%.
Runs of nearby commits refused 4.62% before, and 4.45% and 4.46% after.

Replays in one cell, with seed 7 and 90 to 300 s. The same planner's refusals move by about 0.2 points with any small change.

| workload | refused %, before and after | bill | mean µs |
| --- | --- | --- | --- |
| `wide`, 300 sites, twice the load | 21.32, 21.14 | +1.2% | 336, 110 |
| `tail`, 300 | 1.50, 1.46 | -0.8% | 122, 42 |
| `ocean`, 300 | 28.25, 28.31 | **+3.2%** | 342, 217 |
| `hubs`, 200 | 7.25, 7.17 | -0.8% | 173, 104 |
| `storm`, 100 | 3.57, 3.52 | -0.9% | 59, 30 |
| `whales`, 100 | 1.17, 1.28 | -0.1% | 68, 32 |
| `dear`, 100 | 8.80, 8.79 | -0.2% | **28, 39** |
| `day`, 60 | 1.46, 1.41 | -0.6% | 38, 26 |

`ocean` misses the limit on the bill, with +3.4% on another seed. Its joins take the two routes that the subgraph has. `dear` was slower in both of two runs, probably because its bills already cut searches short.
Three more seeds of `whales` refused 0.93% on average both before and after. `make.py wide`, with 100 sites in 10 cells, refused 2.70% and 2.67%, and its bill fell by 0.9%.

Under 48 sites every plan searches the whole graph. Replays of `alibaba`, `facebook`, `lcg`, `ctc`, `day` and `ocean` on 12 sites gave the same bytes before and after.

## Each change by itself

On `wide:300`. The times are from different minutes, so compare within a row.

| change | before | after |
| --- | --- | --- |
| the subgraph, for admitted queries | 146 µs | 56 µs, 48 curves |
| the ceiling, for `congested` | 584 µs | 225 µs and 219 curves for the nine in ten that need no better flow |
| the ceiling, where nothing fitted in the subgraph | 8,100 sites expanded | 3,300 |
| cuts, for `no_capacity` | 566 µs, 655 curves | 154 µs and 100 curves for the 96% that have one |
| a cut at the first overflow, before any other site is tried | 234 sites expanded | 163 |
| pooled curves and a flat array of prices | 56 µs | 50, which is within the noise |
| the bill counts twice in trees, in 17 cells | outputs' bill +6.6% | +3.6% |
| the lowest-bill route for outputs too | +3.6% | -0.2% |
| trees toward sites renewed by the count of plans, and not at every fourth pricing | the stand-in's bill +7% | +1.7% |
| neighbours of neighbours for a copy on a hub, on `hubs` at 200 sites | 7.67% refused over three seeds | 7.33%, against 7.26% for the whole graph |

The bounds on tenants' limits and the pages were not timed. `SharedRoutesTest` counts what such refusals read.

## What lost

| commit | result |
| --- | --- |
| "Head each search for its goal by the lowest bills", which is A* | 383 µs against 361. Links' rents outweigh their bills, so bills guide little. |
| "Stop improving a flow that fits after a few searches" | 333 µs, and it refuses more: 2.86% against 2.67% on `tail`. |
| "Keep links' prices and the heap's distances in flat arrays" | 369 µs, while first prices still dominated. |
| "Try smoothing the shared routes' prices" | Outputs' bill +2.5% for +3.6%, and the whole bill the same. Pricing at every step gave +3.0% for +6.6%, but made 1.1 trees a plan for 0.3. |
| "Try ending the search for sites once a flow is cheap enough to admit" | It saves under 1 µs of the mean. |
| "Try more routes for joins, and give a copy on a hub more neighbours" | The routes changed nothing on `ocean`: 362 curves against 379. |
| "Look further for a query that pays dearly on a long route, or whose copy hangs on a hub" | On `ocean`, the bill rose by 1.8% to 3.1% for 3.7%. On `wide` it gained nothing, and sent twice as many plans to the whole graph. |

## Wrong guesses

- **That admissions were the problem.** Refusals are 7% of the plans on `wide`, and were a quarter of the time. At twice the load they were over half.
- **That a lower bill in each plan means a lower bill.** Asked side by side, the subgraph's placement had a bill 4% lower, and a cost 1% to 2% higher.
  Left to run by itself it paid 3% more in 17 cells, and 13% more in the stand-in's first seconds. Only closed loops show the cost of stale routes.
- **That the value which a refusal names would do.** A search under another ceiling ends at another flow. The property test found it, and the figure now has a margin.
- **That the whole-graph planner is an oracle.** In the property test it sometimes misses a flow, or gives up on what a cut proves. OR-Tools settles those cases.

## What stands in the way

- **The tail is the whole graph.** On `wide:300`, 1.2% of plans need a flow that the subgraph lacks. Each opens 1,300 curves and runs about ten full searches, since every step of the simplex
  method changes the prices. That is about 1 ms, and sets the p99. A proof must read present prices, so no shared tree can stand in for it.
- **Where long links are the bottleneck, most refusals read most of the graph.** `ocean` at 300 sites refuses 28% of its value, and a fifth of its plans need other routes.
- **An admitted plan is flat.** It opens 50 curves and expands 50 sites, twice and three times what 12 sites need. No method has over 8% of the profile. Taking outputs' routes
  unsearched might halve the curves, but outputs are where stale routes cost money.
- `Doubts` still reads every site and link once before a final refusal for want of room.
