# What a plan costs

The aim was a plan several times cheaper, above all on a contested estate. It was not met.
[docs/placement.md](../docs/placement.md) has today's figures. The times here are from a machine at a load average of 50 to 130, where one run
differs from the next by a third. So both planners ran in one JVM, in turns of 10,000 plans, and only figures of one row compare.

`planner.PlanningRounds` is the closed loop of `bench contested` with no cluster around it. `day:0.5` refuses a third, and `day:0.17` nothing.

## The roofline

A query has three inputs. Looking up its names, pricing its own eight or so resources and writing its placement is about 1 µs of work. That is the floor
for a query that runs at its copies. A contested plan must also show that no other site is cheaper, which at 12 sites takes the price of nearly every resource,
and a tree for each input: about 2 µs if no branch were mispredicted. The planner took 5.5 and 17.5 µs.

Counted for each plan, before any change:

| `day:0.5` | share | searches | sites settled | curves opened | simplex steps |
| --- | --- | --- | --- | --- | --- |
| admitted, one part for each input | 60% | 1 | 27 | 27 | 0 |
| `congested` | 16% | 2 | 98 | 55 | 2 |
| `no_capacity` | 21% | 2.8 | 194 | 93 | 3.7 |

## What was kept

The counts are with a negligible price of 0.1%, and the times with 0.01%.

| change | what it saves by itself |
| --- | --- |
| Trees of the lowest bill, made once for an estate, bound every search. Such a route is taken unsearched if its links add a negligible price. | With the next row, on `wide:0.5`: 37 sites settled fall to 0.4, and 86 curves to 11, for a query that stays at home |
| A first guess in which no price moved is final. | The simplex and the search for sites, in over 99% of plans where all fits. Alone, it [gained 2%](solver.md) before. |
| Sums prove a shortage: all free cores, the roomiest site, the links out of the copies. An overflow that is far dearer than any price is not solved twice. | With the first row, 194 sites settled fall to 69 for `no_capacity` |
| Run times are kept by tenant and an integer kind, and scanned only when one may be overdue. | Learning from a query fell from 1.7 to 1.0 µs |

| µs a plan | in the first seconds of traffic: before, after | from the 6th to the 12th second |
| --- | --- | --- |
| `day:0.5` | 21.8, 18.4 | 16.8, 16.3 |
| `day:0.17` | 7.2, 5.2 | 7.6, 6.0 |
| `wide:0.5` | 17.7, 7.0 | 25.6, 16.8 |
| `wide:2`, which refuses a fifth | 68, 52 | |

I steered by short runs, and they flattered the changes. Links' walls follow the last 12 s of traffic, and as they rise, fewer prices are negligible. Refusals turn from
`no_capacity`, which sums can prove, to `congested`, which they cannot. In the long runs allocation fell by 11 to 26%, and learning by about 40%.
The bill fell 1.7% on `day:0.5`, and rose 0.3% on `day:0.17` and 5.9% on `wide:0.5`, where all is admitted either way. In a replay of `wide` it fell 1.6%.

Queries of 256 inputs with only 20% of slack reach the limit on steps. `planner.LargeQueries` now places 15 of 80 of them, where it placed 19. Its other rows are unchanged.
Charging fewer steps for a site gave 17, and was not kept.

## What a negligible price costs

It is a share of the usual value. On `day` the bill was $15,751 with none, $15,805 at 0.01%, $15,923 at 0.1% and $16,047 at 0.5%. At 0.001% the gain on `wide:0.5` fell from 2.2 times
to 1.4. So it is 0.01%. I took the higher bill to come from outputs that raise the walls of the cheapest links, but lower walls raised it further. Slightly higher ones
undo it. These are means of seeds 1 to 6 in one cell: the value refused or missed, the work, and the bill.

| planner | `alibaba` | `facebook` | `facebook`, with deadlines |
| --- | --- | --- | --- |
| before | 1.583, 44.5, $14,298 | 5.710, 56.5, $9,684 | 3.532, 72.2, $11,612 |
| new, with no negligible price | 1.579, 44.6, $14,299 | 5.704, 56.7, $9,660 | 3.566, 71.6, $11,584 |
| new | 1.562, 44.6, $14,397 | 5.687, 56.7, $9,731 | 3.545, 72.1, $11,639 |
| **new, and links' walls at 0.068 for 0.06** | 1.593, 44.4, $14,230 | 5.698, 56.4, $9,692 | 3.535, 72.2, $11,603 |

A floor's weight on the bill rose from 2 to 2.2, for margin. On seeds 2 to 5, a weight of 2.3 cut the bills of `facebook`, `alibaba` and `ctc` by 0.6, 3.9 and 1.8%, and moved their misses
by at most 0.02. `cheapest` breaks ties another way now. On `alibaba` that moves one seed by up to 0.4 either way, and the mean of four from 5.96 to 6.01.

## What lost

| idea | result | commit |
| --- | --- | --- |
| A* toward each site, with a link priced only when it tops the heap | 5.9 µs against 7.6 on `wide:0.5`, but 67 against 49 on `wide:2`, and no gain in a replay of `wide` | 43133eec |
| A table for exponentials | 0 to 6% | fcc9703b |
| A negligible price that grows with the task's own, and one array of bills for several copies | Nothing at 12 sites, and with the table 7% on `wide:2` | fcc9703b |

Arithmetic is not the cost, then. Most likely mispredicted branches are, but the machine had no counters to show it.

Two ideas were not built. Refusals that lack over three times their value are 14% of contested plans and 40% of their time. They could stop at a rough solution, for perhaps
a seventh of the whole, but `value_needed` would no longer be the least that serves. And a table of routes that many queries share would remove most searches, at the price
of a planner that remembers, and routes that lag behind prices. That is where a large gain would be.
