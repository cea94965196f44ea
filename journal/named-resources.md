# Memory, GPUs and other named resources

## The problem

A site was only cores. Analytics engines run out of memory first: in the DuckDB trial below, jobs that asked only for cores held 1.64 GB at a site of 1.0 GB.

## One more resource, and no second mechanism

`fra/memory_gb` is a resource as `fra` and `fra>ams` are. So the ledger's integer check, the prices, the loans, the waiting lines and the moves serve it unchanged.
It is never probed, and takes its site's health. In the flow, a part at a site loads that site's cores and each resource in proportion, so one search weighs them all.

A query holds its resources in full at any floor, since a paused process keeps its memory. Work with a floor of 0 therefore no longer always reserves nothing.

## Whole units

An input with 8 GPUs runs in eighths. The flow is solved in any shares, and each part is rounded down. The units that are left go one by one to the cheapest place.
If they do not fit, other inputs step aside, and then the search is repeated with each such input at one site. A refusal is final only with a proof.
A last search, [with each unit by itself](bugs/bug-NEW3521-idle-estate-refuses-whole-gpus.md), came after the figures below.

`ResourcesAgainstExactSolverTest`, on 1,000 fresh small cases at each of two tariffs:

| resources | cases that fit and were refused | cost above the best, mean |
| --- | --- | --- |
| in any shares | 0 and 0 | 0.02% and 0.09% |
| with whole GPUs | 3 and 1 of 364, all retryable | 0.36% and 0.20% |

The worst of those cost 80% more than the best, and one of the test's own cases costs over twice as much. An exact answer needs branching, which was not built.

## What prices gain

Refused value on `workload --memory`, one replay each:

| workload and load | seed | prices | `cheapest` |
| --- | --- | --- | --- |
| day 0.8 | 5 | 0.14% | 2.41% |
| tail 0.8 | 5 | 0.02% | 1.33% |
| day 0.8 | 11 | 0.20% | 3.42% |
| whales 0.9 | 11 | 0.23% | 3.51% |
| hubs 0.7 | 11 | 2.47% | 14.29% |
| cron 0.6 | 11 | 8.48% | 11.65% |

The aim was half of `cheapest`'s, and `cron` misses it. That was not traced. On `whales` prices admit less work, 81% against 88%.

## What a plan costs

An estate with no named resources decided 15,792 queries of each of two workloads exactly as before, byte for byte.
One of those replays took 20.2 to 24.4 s of CPU before, and 20.4 to 22.4 s after, in three alternating runs. That would not show a change of a few percent.

The aim for three resources was 1.3 times a plan with none. `ResourcesTime` measures a thread's CPU time in two ways, here on a busy machine:

| sites | two replays, with and without | one replay, each query planned both ways | the same, at first |
| --- | --- | --- | --- |
| 12 | 1.19 to 1.28 | 1.53 to 1.59 | 1.60 to 1.70 |
| 100 | 1.26 | 1.47 | 1.54 |
| 300 | 1.30 to 1.31 | 1.69 | 1.90 |

The first way is what an operator sees, and is at the limit. The second misses the aim. In it, the plan without resources finds idle the cores that memory keeps others from using, and so has the easier problem.

- **Two arrays for each map of amounts** (`SmallMap`) took 1.90 to 1.82.
- **A subgraph that leads toward cheap memory** took that to 1.69, and the bill from $3,881 to $3,839.
- **Pricing a site's resources before its routes,** to drop dear sites early, gained nothing (1.51 to 1.62 at 12 sites), and was not kept.

What stands in the way: the resources' own cost curves are 11 to 19 points of the excess. The rest is spread over wider route searches, more refusals and rounding.

## Rigid work reserves them too

Preemptible work was meant to hold resources as spare. It reserves them in full instead, so a valuable query cannot take its memory. Two designs were argued, and neither was built:

| option | what is wrong with it |
| --- | --- |
| The ledger evicts rigid leases to make room. | It stops work for bookings that then fail, and one cell would have to end another's leases. |
| The site shares memory as spare, as it does cores. | Cores may be overused for 3 s, and memory may not. The new holder would have to wait until the old one is proved to have stopped, which no admission can say today. |

## Real jobs

`testing/memory/duckdb_jobs.py` runs DuckDB on three cells whose sites have 1.0 GB, through a crowd, a preemption and a cell's loss. In two runs no site held more than 0.82 GB, and the audit passed.
With `load --execute`, 0 of 112 jobs ran out of memory, and 42 of 152 with `--let-all-in`.
