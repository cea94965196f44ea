# The first prices

These were replaced by [prices that follow demand](prices.md). The figures here are of their time.

The product is bought for one number: how little value it refuses. Refusing all large queries, or paying any bill, would
lower it, so admitted work and the bill were watched beside it.

## Method

`day-3` means seed 3 of `day`, and so on. The six basic workloads came from the generator in which the targets were set,
which is not in this repository; `tollgate workload` makes the same shapes with other draws. The other workloads are its own.

Designs were compared in a throw-away harness (commit 3f0ca66, `journal/experiments`): one cell, the real solver, and
decisions that take no time. Winners were confirmed in `replay`. Figures are the percent of value refused, with the percent
of work admitted in brackets, from the harness unless they say `replay`. A change that should not matter moves `day` by
about 0.005, `tail` by 0.005 and `ocean` by 0.02, so smaller differences mean nothing.

Constants were chosen on seeds 2 and 3. Seed 1 was used early for `cheapest` alone, and then for the final figures. No constant of the
steady curves changed after those were first seen. Changes that were not aimed at them moved `day` from 0.902 to 0.907 and 0.911, and
`tail` from 0.212 to 0.215.

A second round used a like harness that holds each query's room 0.15 s longer, as a cluster does, and seeds 2 to 5 of the basic
workloads. That harness and its losing designs are in commit 459d39e. In that round `cron-5` was scored twice, at 7.03 and 7.00,
and the first score kept us from lengthening the notice. `cron-6` was scored once.

## The curve

| design | day-3 | tail-3 | ocean-2 |
| --- | --- | --- | --- |
| `cheapest` | 7.59 (82.9) | 8.32 (80.8) | 21.5 (65.9) |
| textbook, `unit * (base^fill - 1) / base`, with base 10^6 and unit 100 | 5.06 (59.4) | 1.06 (46.0) | 17.4 (50.4) |
| textbook, the best of five settings for each trace | 1.23 (83.0) | 0.339 (68.3) | 11.33 (61.7) |
| level by dual ascent on a shadow estate with no capacity check | 0.926 (86.7) | 0.292 (78.7) | 11.35 (66.4) |
| level that follows the mean price | 0.883 (87.1) | 0.226 (77.7) | 10.78 (67.2) |
| **the same, with end times** | 0.877 (87.1) | 0.211 (77.7) | 10.74 (67.2) |
| levels from an oracle: the mean price in the 5 minutes either side, from earlier passes | 0.848 (87.3) | 0.187 (78.0) | 10.69 (67.2) |
| the hindsight bound | 0.381 | 0.090 | 8.28 |

**The level follows the mean price.** A long query should pay the mean of the prices to come, so the level is moved toward
the present price. The price is convex in the fill, so a resource whose fill swings widely settles lower, with no target to
set. It needs only the fills, which cells share anyway. The shadow estate costs a second plan for each query. It got far
less tuning, so its row may be unfair to it.

**The first version failed on heavy tails.** Its steep term was a multiple of the level, and a seed kept the level above
zero. On `tail-2` it refused 0.34% with 67% of the work, or 1.4% with 79%, depending on the seed and the slope. The level is
set by hour-long queries, which are worth a thousand times less for each core-second than the usual one, so a multiple of it
protects nobody. The cure was to give the steep term a unit of its own: the wall is paid once, not by the second, and costs
about one ordinary query for each lump of room. That gave 0.28% with 76.6% at the first try, and the wall replaced the seed.

**Widths follow the size of queries.** A wall as wide as 1.85 lumps gave 0.880 on `day-3`; one that grew with the square root
of the lump gave 0.943, and a fixed one 1.06. On `whales-2` unbounded walls kept sites about three quarters full, and admitted 58.4%
of the work against 65.8% for `cheapest`. Capping a site's lump at 2% or 1.3% gave 60.1% or 61.2%, and refused 0.235% or 0.286%.
We cap it at 1.6%.

**End times are worth little**: about 1% of the refusals on `day`, 1 to 5% on `tail`, and 0.04 points on `ocean`. We had
expected more. Real running times miss their plans by 30%, and the fill already says most of it. Applying them to the wall
too made `tail-3` worse (0.258 against 0.223).

**Learning each tenant's overrun** took `drift-2` from 1.64 to 1.13, and `tail-3` from 0.250 to 0.218. It costs nothing where
estimates are right.

**A link's wall grows with the share of joins.** `day` did best with half the height that `ocean` wanted, because a join has
no way around the links. It gains under 1% on `day`.

### What did not help

Three rounds of coordinate search over 21 constants, and 12 generations of an evolution strategy over 15, gained under 2% of the
refusals on `day` and 4% on `tail`. The optimum is flat, which is some comfort for traffic that we have not seen.

| idea | day-3 | tail-3 | ocean-2 | against |
| --- | --- | --- | --- | --- |
| a trend in the level (Holt's method) | 0.888 | 0.222 | 10.78 | 0.873, 0.223, 10.79 |
| a lump for each resource, not each kind | 0.863 | 0.237 | 10.81 | the same |
| very long queries pay a slower mean of the level | 0.878 | 0.232 | 10.74 | 0.877, 0.211, 10.74 |
| very long queries pay the mean of all sites | 0.880 | 0.216 | 10.76 | the same |
| a floor on a level, at 15% of that mean | 0.878 | 0.218 | 10.75 | the same |
| a third, narrower exponential on links | 0.880 | 0.211 | 10.77 | the same |
| rent that grows as duration^1.1 | 0.883 | 0.218 | 10.76 | the same |
| a quarter of the weight on dollars (bill up 13% on `day`) | 0.879 | 0.218 | 10.79 | 0.883, 0.226, 10.78 |

The oracle's row shows that perfect levels would gain only 4% on `day` and 17% on `tail`. `replay` refuses 0.03 more than the
harness on `day` and 0.1 on `ocean`, even with one cell: room is held from the plan to the commit, and from the end of a query
to the commit of its release. Shortening that is the clearest gain left.

### A second try at `day` and `tail`

Both miss their targets by a little, and nothing below closed that. Sites stand 6 to 12% idle while queries are refused, and the links
inside a region are half empty. So we guessed that a region is one pool, and should be priced as one.

| idea | day-3 | day-4 | tail-3 | tail-4 |
| --- | --- | --- | --- | --- |
| none | 0.900 | 0.947 | 0.218 | 0.220 |
| the wall stands half on the region's fill | 0.897 | 0.935 | 0.219 | 0.226 |
| the rent stands 70% on it | 0.891 | 0.944 | 0.222 | 0.223 |
| pooled, and the level learns half from it too | 1.055 | | 0.314 | 0.240 |
| pooled, with higher walls where the links out are full | 0.990 | 1.039 | 0.259 | 0.253 |
| pooled, with lower walls there | 0.927 | 0.959 | 0.236 | 0.235 |
| long queries pay more steeply by the region's end times | 0.895 | | 0.221 | 0.219 |
| a barrier, `1 / free`, that keeps the very last room for tiny queries | 0.888 | | 0.221 | |
| dollars do not count toward the threshold | 0.897 | | 0.222 | |
| a dollar weighs 0.05, not 0.18 (the bill rises 12%) | 0.897 | 0.950 | 0.220 | 0.225 |
| overruns are learned more slowly, and less from short queries | 0.890 | 0.947 | 0.219 | 0.218 |

Two of these looked like small gains, and lost on other traces. Pooling took `day-2` from 1.09 to 1.16, `wide-2` from 2.41 to 2.64 and
`hubs-2` from 10.6 to 11.3. The slower overruns took `drift-2` from 1.05 to 1.09. The barrier gave back on `day-2` what it had gained.
The slack in the bill cannot be traded for admissions.

### A third try

Each figure here is a mean over seeds 2 to 7 of `day`, or 2 to 8 of `tail`, which cuts the noise to about 0.003 and 0.002. The
harness and all these options are in commit b983b1e.

We began by sorting the refusals by size. 6% of them on `day`, and 9% on `tail`, were small queries that met a site in a
moment when it was quite full. The rest were near the threshold, where an error costs little.

| design | day | tail |
| --- | --- | --- |
| as it stood | 0.958 | 0.233 |
| room is not held 0.15 s longer, which no cluster can do | 0.938 | 0.232 |
| a second look at `no_capacity`, for 0.3 s or 0.5 s | 0.947, 0.943 | 0.227, 0.224 |
| at 0.5 s, and also at `congested` within 20% of the threshold | 0.933 | 0.224 |
| long queries meet the wall at a smoothed fill | 0.946 | 0.232 |
| a floor on the rent, solved from a histogram of the offered work | 0.968 | 0.233 |
| long queries pay a slower level | 0.963 | 0.254 |
| a narrow barrier at the very top | 0.983 | 0.265 |
| **the second look, the smoothed fill, and refitted constants** | 0.906 | 0.217 |

These were tried on top of the last row, or of one near it. Each figure is the change in the refusals.

| idea | day | tail |
| --- | --- | --- |
| the level follows the trend in the region's arrivals | -0.6 to +0.3% | -1% |
| long queries pay by the region's and the estate's fill to come | -0.3% | -0.5% |
| both, and the floor | 0% | -1.9% |
| a second look of 1.5 s | -1.3% | -3% |
| a barrier that steers placements, but does not count toward the threshold | +1.5 to +7% | +2 to +9% |
| other weights on walls and links for steering alone | within 0.7% | within 0.7% |
| levels fall twice, or half, as fast as they rise | +1 to +1.5% | +2% |

**The second look lasts only as long as news of a release can take**, about 0.6 s at 12 sites. It also cures a wrong answer: a site
that another cell had just released was refused 7 times in 12. A longer one would have met the target on `tail`, but it is waiting
for room, which such a query did not ask for. At first 0.5% of queries could have one. On `ocean`, where they rarely help, that raised
the p99 wait from 321 to 394 ms, so the share is 0.25%. Waking those queries every 50 ms, or holding room for them, gained nothing.

**The barrier was a wrong guess.** We expected that moving work off a nearly full site would keep it open for small queries. It
made `no_capacity` up to twice as common, probably because it used up the links by which they would have escaped.

**The evolution strategy** ran twice, with 42 and 29 constants, 28 traces of eight or nine shapes, and about 35 generations of paired runs.
It gained about 2%, and then wandered. Its walls were too low for `replay`, where news is late: raising the sites' by a quarter, and
charging short queries more of the links', took `tail` from 0.229 to 0.223 over 12 seeds, and cost `day` 0.004.

Seed 1 was then scored: `day` 0.865, and `tail` 0.203, which still misses 0.20. The three ideas that gain 1.9% together might
close that. We left them out, since they add a histogram and a trend, gain nothing on `day`, and give up 0.7 points of work.

### A fourth try at `tail`

It used `replay` itself, over seeds 2 to 9, where the mean was 0.2155. Commit b3f96a9 has the harness. Twelve constants were moved one at a time, and the
best of them together: all stayed within 0.003, or were worse. Charging long queries by the whole estate's fill to come gave 0.2147. A second look of 1 s gave
0.2125, which on seed 1 would be about 0.200, but it is longer than news can take. Nothing was changed.

On `tail-3`, refusing the queries with the most work for their value, until as much work is gone, would cost 0.134 and not 0.210. So a third of the
refusals are the price of thresholds that differ by place and time, some of which no policy can avoid.

### Traffic unlike our own

We bent the basic generator in 22 ways, and ran each once in `replay`, after the constants were fixed.

| traffic | gap closed | work, over `cheapest`'s |
| --- | --- | --- |
| loads of 0.6 to 0.8 | 95 to 100% | 103 to 109% |
| unequal sites; a line of sites; links a fifth, or ten times, as wide | 85 to 98% | 95 to 108% |
| Pareto sizes or durations | 89 to 100% | 101 to 114% |
| values by tenant over three decades; 2% at a value of 100 | 86 to 99% | 95 to 105% |
| estimates that are biased, noisy, or one constant | 85 to 92% | 108% |
| every query `single_site` | 81% | 104% |
| 200 queries a minute, each ten times as large | 75% | 97% |
| value grows as work^0.7 | 79% | 110% |
| value is the planned work | **59%** | 112% |
| `tail` at a load of 2 | 97% | **88%** |

When value is the planned work, no query looks better than another, while hindsight picks those that end early. With no headroom at all,
refusals there fall only from 11.6% to 10.9%. At a load of 2, that would just reach 90% of the work, for 7% more refusals. Fifteen
changes of constants on nine of these traces found none that helped them all.

## What each part is worth

In `replay`, with three cells, before pacing:

| policy | storm-2 | drift-2 | tail-3 |
| --- | --- | --- | --- |
| `tollgate` | 8.87 (76.6) | 1.09 (80.0) | 0.234 (77.1) |
| `no-overruns` | 8.96 (76.6) | 1.65 (81.4) | 0.255 (77.8) |
| `no-endings` | 8.97 (76.6) | 1.10 (79.9) | 0.231 (77.3) |
| `no-foresight` | 10.44 (79.1) | 1.09 (80.0) | 0.234 (77.1) |
| `no-bursts` | 11.06 (79.2) | 1.09 (80.0) | 0.234 (77.1) |
| `fixed`, untuned | 11.97 (69.3) | 3.95 (69.8) | 0.780 (53.6) |

Here end times gain nothing that stands out from the noise. They are the first thing to remove if the code must shrink.

## Faults that other tests found

| fault | cure |
| --- | --- |
| The seeded simulation: a query for a whole idle site was refused, on levels from earlier traffic, because other sites were busy. | Rent fades out below a fill of 20% of the resource itself, not of the estate. |
| The throughput benchmark: batches looked like bursts many times a second. | A burst must outweigh 0.3 s of the usual traffic, and ask for 2% of the cores. |
| A fault run: a new leader took the backlog of its election for a burst, and refused most of it. | No burst is detected in a leader's first 3 s. |
| A real engine: after a few tiny queries, three cents of transfer kept a large one from an idle site. | One ordinary hop costs at most 0.4 of a query's own value. |
| `storm` with 12 cells and no fault: 16 queries were `unreachable`. Each had lost a race for room, and its next plan had too little time for a loan. | Such a plan fails with the reason of the one before. A first plan whose loan is late still says `unreachable`: once in 129,001 queries of `raids` under `cheapest`. |
| A live run: minutes after a spell of very high values, a nearly empty estate refused half of the ordinary queries. | See [slumps](slumps.md). |

## After a failover

At first a new leader took the levels from another cell. When all were lost at once, they admitted too much for some seconds and
overshot: prices were 1.3 to 2.2 times too high in the second half minute, and took 90 s to come back. Slower learning kept them 20 to 40% too
high for three minutes. A lost schedule of bursts took two bursts to learn again, even after a single failover.

Now the leader writes a note to the log every 5 s, of three numbers for each resource and a few more. Replicas keep only the last, in memory, so
snapshots did not change. Prices stay within 11% of an undisturbed run's from the start. Times in a note are relative, and its age is taken
from two wall clocks, which only a price rests on.

The notes did not help the queries that an election held up: 60 to 92% of them were admitted in `faults peak`. The clients' record showed
that nearly all refusals fell in the new leader's first 0.4 s, on sites with no free cores. The completions had been held up too, and
had not landed yet. A new leader now keeps a refused query waiting through its own first 0.8 s, the longest pause of a client. That admitted 89 to 91%,
against 97 to 99% for other queries before the fault.

## What it costs to run

Telling the prices of a query's arrival, admission and release took 1.0 µs of CPU a query at 1,000 times the usual rate, and 3.5 µs at
the usual rate, where the ten updates a second are shared by fewer queries. That is one thread, on 12 sites, without the plan itself.
