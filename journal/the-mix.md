# What the mix costs a leader

## The problem

Every timing had used plain queries. `analysis.workload.Mix` now defines traffic with the features on: 30% of the queries have deadlines, 10% are preemptible, 5% are replaced,
and all have memory and five labels. They come from 10,000 tenants, nested three deep. A fifth have budgets of core-hours, a tenth have weights, and one team in fifty has guarantees.

There were two aims. **The stand-in now holds 100,000 decisions a second of the mix at 300 sites, with every cell's p99 under 500 ms.** But its busiest leader is 95% busy.
**The other aim, half the plain rate, was missed:** a decision of the mix takes 2.1 to 2.9 times as much of the leader's thread as a plain one.

```sh
testing/benchmarks/stand-in mix seconds=2 settle=3              # 300 sites. These runs had a heap of 27 GB.
testing/benchmarks/stand-in four-cells mix settle=8 seconds=5   # 52 sites, 17,000 a second
testing/benchmarks/stand-in one-cell mix rate=6500 settle=30 seconds=5 max_wait_s=5
```

The figures are threads' CPU time in [the stand-in](lean-leader.md#the-stand-in), on four cores of a machine that others kept busy. Each is one run unless it says otherwise.
Code that had not changed varied by a tenth and more between runs. Holders are taken to get full speed, so the leader sees their sites' notes of spare, but no agent divides any.
Queries of the mix do not wait for room, so that their waits compare with plain ones. `max_wait_s` makes them wait.

## Before and after

Four cells, of which the busiest is offered 6,650 a second and holds about 160,000 leases. "Before" already has the running sums of wants that cured BK2. Each row includes those above it.

| the busiest cell | decided a second | its thread, ms a second | µs a decision | of that, planning | p99, ms |
| --- | --- | --- | --- | --- | --- |
| plain, before | 6,390 | 307 | 48 | 0 | 211 |
| the mix, before | 3,566 | 999 | 280 | 77 | 8,915 |
| changes 1 to 3, and drafts on spare that ignore ranks | 5,301 | 1,000 | 189 | 65 | 9,682 |
| changes 4 and 5 | 6,651 | 804 | 121 | 11 | 237 |
| changes 6 to 10, on a busier machine | 6,662 | 873 | 131 | | 248 |

At 300 sites the unchanged code was not run, since one such cell already fell behind.

| 300 sites, 100,000 a second | plain | mix, changes 1 to 5 | 1 to 9 | all |
| --- | --- | --- | --- | --- |
| busiest leader, µs a decision | 63 | 146 | 140 | 142 |
| mean leader | 72 | 174 | 151 | 153 |
| planner threads, mean | 93 | 174 | 157 | 167 |
| the ledger's thread, mean | 13 | 32 | 30 | 33 |
| the busiest leader's gossip, MB a second | 0.85 | 5.9 | 2.1 | 2.0 |
| worst cell's p99, ms | 218 | 327 | 266 | 259 |

Loans of tenants' limits do not make the p99. They are awaited by 1.1% of the queries, with a p99 of 357 ms, and are 4% of the slowest hundredth. The rest of that is far probes.

Plain traffic on four cells ran twice, old and new side by side. The busiest thread took 47.4 and 44.4 µs a decision before, and 50.0 and 45.2 after. The new build also has other work on probes, which cut the median wait from 35 to 28 ms.
The ledger took 15.9 and 14.3 µs before, and 15.3 and 13.7 after. The value refused was the same.

## Each change

The changes were not timed apart, since most are smaller than the noise. This table gives the profile's samples, of 1 ms, in the code that each touched. Changes 1 to 5 are of four cells, with about 6,500 samples in all.
Those from 6 on are of 300 sites, with about 18,000, but for the eighth.

| | change | before | after |
| --- | --- | --- | --- |
| 1 | `LimitIndexes`: a tenant's ten or so limits are looked up once, and not by name for each query | 410 | 244 |
| 2 | A site's pools are kept with its state | 321 | 5 |
| | A round of drafts copies no list of pools, and adds up no ranks | 237 | 80 |
| 3 | A `max_wait_s` of 0.001 put the query in line, and had it planned twice. It now does not wait. | 278 | 0 |
| 4 | `SpareDraft`: plans on spare are made on the planner threads. This counts what stays on the leader's. | 998 | 147 |
| 5 | A replacement that has more cores is not also planned as a shrink | 85 | 49 |
| | More drafts stand: a guarantee no longer turns repricing off, a quota need only suffice, and kept room fells only a draft that uses it | not seen apart | |
| 6 | A change at a site with guarantees recounts one loan, and not all 23 | 1,040 | 137 |
| | A plan on spare no longer scans every resource to learn whether the estate is idle | 641 | 33 |
| | The prices' peaks are found by index | 150 | 111 |
| 7 | `SpareNews`: only a resource's owner hears exactly what is wanted of it. This counts the hearing. Making the news costs 141. | 327 | 54 |
| 8 | `Holders`: with weights, each resource that is waited for was divided among all its holders four times a second. One cell, with waits, of 2,200 samples. | 430 | 47 |
| 9 | Counting core-hours is linear in the budgets that owe, and a batch reports only the debts that changed | not seen | |
| 10 | A loan's part in an overdraft is counted when the loan changes | 412 | 71 |
| | `WantTree` sorts only the path that a question reads | 583 | 386 |

Change 8 took that cell from 429s and a p99 of 4.6 s to a p99 of 129 ms, at 98% of its thread. Change 9 comes from reading: too few budgets owe at once in these runs for it to show.

## What the changes cost

- A draft on spare knows ranks, but not tenants' rights. The leader asks about those only for the cheapest placement. So a busy leader may admit a query that does not wait at a site with no spare, though its fair part at an equally cheap site would have let it run.
  A query that would wait or be refused is still searched for in full.
- Once a cell's news of spare passes 500 entries, other cells may see its demand on a resource that they do not own too low, by 0.2% of the capacity.
- Past 2,500 holders of awaited resources, the demands of small tenants that do not wait can be seconds old when weighted parts are worked out.

## What failed

- **Drafts on spare that ignore ranks** (f9a981af). The idea was that ranks only take room away, so that the leader need only check the result. Where spare is contested, the check failed too often, and the leader kept 621 of the 998 samples.
- **Skipping the second plan everywhere.** If spare reaches the cheapest placement, a second search seemed unable to do better. But the `facebook` trace, with `DEADLINE=2`, then missed more value on all three seeds, so only drafts skip it now.
  Seed 1 is still worse. The later builds also have other work on spare, and the cause was not found.

  | value missed, % | seed 1 | seed 2 | seed 3 |
  | --- | --- | --- | --- |
  | b067fadb | 4.02 | 3.68 | 3.59 |
  | no second plan | 4.14 | 3.71 | 3.63 |
  | none in drafts only | 4.15 | 3.68 | 3.60 |

- **A flag for whether the leader had been told the debts.** It made a batch's result depend on more than the log, which the simulation found at once.

## What stands in the way

The profile is flat now. At 300 sites, booking takes 55 µs where a plain query's takes 20, and loans and gossip take 33 where they took 14.
A query of the mix has about twice the claims, and each touches a resource's state, its list of running queries and its loans. Most samples look like first reads of memory, and 24 leaders share four cores' caches here. No counter of cache misses was read.

The next steps, by their size in the profile:

- Replacements and waiting queries are planned on the leader's thread, which takes 12 µs a decision.
- Sites with guarantees, their pools and budgets have no dead band, so the mix has three times the lines of gossip.
- Placements name sites and links, which the prices, the ranks and the ledger each look up again.
- The ledger takes 2.5 times as long. It keeps a sorted tab for each query under core-hours, and about one note of spare comes for each decision.
- `CoreHourDebts.rebook` still reads every debt ten times a second.

The rehearsal that warms a new leader's compiler still has only plain queries. Its effect on a plain cluster could not be measured in the stand-in.
