# The hindsight bound

## The problem

"Refuses 1%" means little until one knows whether 0.9% or 0.1% was possible. The exact answer is an integer program over
240,000 queries with flows on every link. A bound had to be valid without doubt, tight enough to steer by, and done in
about a minute.

The figures below are the share of value that must be refused, so higher is better. They come from two-hour traces of
the shapes `day`, `ocean`, `storm` and `tail` on 12 sites, and 20 minutes of `wide` on 100. A separate generator made
them, so `tollgate workload` gives somewhat different ones. The machine was shared, and times are rough.

## The relaxation

Capacity is replaced by a price for each resource and slot of time. Queries then no longer affect each other, and at
linear prices splitting gains nothing, so each takes one site for each input or group, by shortest paths. Any prices
give a valid bound, which keeps the part that must be right apart from the part that is tuned.

The plain way needs a shortest-path search for each input in each round, since each query sums the prices over its own
run. At about 9 microseconds a search, that is some 10 s a round at 100 sites; this was estimated, not built. Instead a
route may change from slot to slot. That only favors hindsight, and one search for each slot and root then serves all
queries, which read their costs from running sums. A round takes 0.1 s on one core at 12 sites, and 0.4 s on four at
100. What this costs in tightness was not measured on large traces; on small ones the bound is within 1% of the linear
program with fixed routes.

A query that may wait has a cost that is concave in its start, between the starts at which either end crosses into
another slot. Trying only those is exact.

## The search for prices

Commit 49ee3a3 has the search with all these choices as system properties. Each run had 100 rounds. The last three
rows also have a shorter memory of swings, and let a price leave zero faster.

| steps, first to last | other settings | day | storm |
| --- | --- | --- | --- |
| 0.3 to 0.005 | demand averaged over 64 slots at first, then fewer | 0.349% | 4.15% |
| 0.3 to 0.005 | over 8 slots at first | 0.358% | 4.49% |
| 0.3 to 0.005 | no averaging | 0.363% | 4.36% |
| 0.3 to 0.02 | over 8 slots at first | 0.412% | 5.23% |
| 0.3 to 0.02 | the same, and the latest excess counted again by half | 0.431% | 5.46% |
| 0.6 to 0.02 | no averaging, as in all that follow | 0.445% | 5.50% |
| 0.6 to 0.02 | the latest excess counted again by half | 0.454% | 5.59% |
| 1 to 0.05 | more momentum, and the latest excess counted again by 0.3 | 0.469% | 5.63% |
| 1 to 0.05 | more momentum only | 0.472% | 5.64% |
| 1 to 0.1 | yet more momentum, and the latest excess again by 0.3 | 0.462% | 5.61% |

Two guesses were wrong. Going from coarse slots to fine ones was expected to matter most, and it did next to nothing.
Small steps were expected to be needed, because all the movable work of a region jumps to whichever site is cheapest.
But once each step is divided by that price's recent swings, the larger first steps won. Counting the latest excess twice
helped only while the steps were too small. Both extras were dropped.

The search that stayed has steps from 1 to 0.02 over 300 rounds:

| seed | day | ocean | storm | tail | wide |
| --- | --- | --- | --- | --- | --- |
| 2, used for tuning | 0.512% | 8.28% | 5.70% | 0.101% | 1.51% |
| 3 | 0.381% | 8.49% | 5.70% | 0.090% | 0.80% |
| 1 | 0.387% | 8.22% | 5.84% | 0.083% | 1.53% |

On four threads the search took 23 to 28 s at 12 sites, and 112 to 119 s at 100. It has not quite converged: on `day`
the last fifth of the rounds still added 0.006 points.

## Delay matters more than expected

A cluster may take 2 s to decide. With a median run of 24 s, that looked too little to matter. But hindsight uses it to
fit queries together: `day` fell from 0.512% to 0.401%, and `storm` from 5.70% to 5.53%. Some of that fall may be a
harder search. The default stays at no delay, since Tollgate's median wait is about 0.1 s and it does not delay on
purpose; `--delay-s 2` gives the bound that covers every scheduler.

## Checks

- On 12 random traces of 10 queries, the bound is never below SCIP's best whole schedule, whose model has no slots.
- On 12 traces of 80 queries it lies between GLOP's optimum and 1% above it. A third of all these traces have waits.
- Five bugs were planted, and the tests caught each: waiting ignored, only the first copy read, output routed the wrong
  way, a wrong sign for part of a slot, and `allowed_sites` ignored.
- The prices said that 1% more cores at `sin` is worth 20.2 on `day`, so at most 101 for 5%. With 5% more, the bound on
  the admitted value rose by 94.

## Finer slots, and fewer rounds

Real traces are sparse, so one slot for each 100 queries meant slots of 11 to 88 s, which average bursts away. One for each 8 queries
costs more for each round, and 300 rounds were already slow. The figures are the bound on seed 2.

| trace | old slots | bound | finer slots | bound |
| --- | --- | --- | --- | --- |
| facebook | 14 s | 2.55% | 2.0 s | 3.03% |
| ctc | 30 s | 0.79% | 8.6 s | 1.15% |
| facebook-light | 84 s | 0.39% | 6.8 s, or 2 s | 0.47%, or 0.48% |
| lcg | 11 s | 2.33% | 1.3 s | 2.36% |
| alibaba | 15 s | 0.83% | 7 s | 0.85% |

Those were taken with the sampled search below. To stop sooner, we tried these on `lcg` and on the first half hour of `day`:

| search | rounds | day | lcg |
| --- | --- | --- | --- |
| as it was | 300 | 0.470% | 2.325% |
| as it was | 75 | 0.378% | 1.943% |
| blur: each query misjudges each site's cost a little, in its own fixed way | 75 | 0.394% | 2.253% |
| less blur, and the proof made at the mean of recent prices | 75 | 0.383% | 2.193% |
| blur, and each price also moves with the whole estate's excess demand | 75 | 0.427% | 2.293% |
| **the same, and with its region's** | 75 | 0.454% | 2.275% |
| the same, with a tenth of the queries asked in each round | 300 | 0.453% | 2.344% |

We expected sampling to be the cure, since most queries are tiny. Without the moves by region its stale demand lost a quarter of the bound on `day`.
With them it was as tight, but no faster: 39 s of CPU against the old 42 s on the whole of `day`, run side by side on a very busy machine. Reading
scattered queries probably missed the cache. Asking every query in 75 rounds took 20 s there, for 0.501% against 0.512%. So the search does a quarter
of the rounds, but was measured at only about twice the speed, and is 2% looser at equal slots. Traces of up to 2,000 queries keep 300 rounds.

## Deadlines

At linear prices, a query that can slow does best at full speed in the cheapest slots before its deadline. To keep it at the same sites in all of them would need a search over sites and slots together.
So it may move between slots, which only favors hindsight. The bound then also holds for a scheduler that moves running queries.

| share of value that must be missed, seed 1, deadlines of twice the plan | `alibaba` | `facebook` | `ctc` |
| --- | --- | --- | --- |
| in the search too, each query takes its cheapest slots | 0 | 1.615% | 0 |
| in the search it spreads over slots of like price, blurred as sites are | 0.238% | 1.643% | 0.035% |
| **blurred four times as much** | 0.232% | 1.605% | 0.060% |

With no spreading, all long queries jumped to the same slots together, and the prices never settled. The proof still takes the cheapest slots. A separate program got 0.25, 1.73 and 0.08%.
