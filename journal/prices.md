# Prices that follow demand

## The problem

[The first prices](first-prices.md) had about 15 mechanisms and 125 numbers, all fitted to our own generator. On public traces they closed about
half of the gap to the bound, and at light load paid more than `cheapest` for nothing. One input of 10^-305 GB made them NaN. The present
design and figures are in [docs/prices.md](../docs/prices.md).

## Method

Designs were compared in a throw-away harness: one cell, the real planner, and decisions that take no time. The commit "Record the harness in
which the prices were designed" holds it, with each design below but the surge and the weights by fullness. An evolution strategy fitted the numbers, on seeds
2 to 7 of the real traces, stretched to other loads, time scales and bytes, and on four synthetic shapes. Its loss was the log of the refusals, with
penalties for too little work or too large a bill. Each run had only 10 to 35 generations, and the numbers drifted a good deal between runs of like loss.

Seed 1 was scored four times. The second time `lcg` missed its target, and that is why a link's refusals were then given more weight. So seed 1 is
not a clean test. Seeds 8 and 9 were used only to choose between the first two designs, and for the ablation. A change that should not matter moves `alibaba` by 0.05 and `ctc` by 0.1.

Figures are value refused %, with work admitted % and the bill where they matter.

## The shape

We began with a rent whose height is the value lately refused, and a wall whose height is the traffic. Untuned, that took `lcg-2` from 7.18 to 5.14 and
`ctc-2` from 7.36 to 6.15, for two thirds and half of the bill. It lost badly on `day`, 1.96 against 1.12.

| design, each fitted | alibaba | facebook | lcg | ctc | day | tail |
| --- | --- | --- | --- | --- | --- | --- |
| the first prices | 1.99 | 5.26 (49) | 12.19 | 7.73 | 0.88 | 0.197 |
| a wall for each class of size, as airlines protect seats for each fare | 1.77 | 5.73 (57) | 9.96 | 6.65 | 1.08 | 0.267 |
| **one wall, and a rent that also follows the wall's mean height** | 1.77 | 5.45 (56) | 9.08 | 6.58 | 0.99 | 0.238 |

We expected the classes to win on heavy tails. The search found the other by itself: it raised the weight of the wall's mean 37-fold. A site
seldom refuses, since work spills over, so refusals are too rare a signal there. A link cannot spill a join, and lives on refusals.

## What each mechanism is worth

These are means over seeds 8 and 9 of the real traces, and the first hour or half hour of seed 4 of the others, in the harness with the product's code.
Nothing was refitted after a mechanism was left out.

| policy | alibaba | facebook | lcg | ctc | day | tail | ocean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `cheapest` | 5.88 (49.4) | 7.99 (68.0) | 17.36 (64.3) | 8.73 (78.9) | 7.99 | 7.07 | 19.73 |
| **the default** | 1.54 (44.7) | 5.53 (56.0) | 10.10 (62.9) | 6.59 (75.2) | 0.919 | 0.212 | 10.04 |
| `no-refusals` | 1.60 (44.6) | 7.29 (66.8) | 13.53 (63.9) | 6.64 (75.9) | 0.912 | 0.211 | 15.06 |
| `no-crowding` | 2.36 (48.7) | 5.52 (55.2) | 11.09 (63.9) | 7.01 (76.0) | 1.493 | 0.423 | 10.09 |
| `no-wall` | 1.53 (43.3) | 5.76 (55.9) | 10.18 (62.8) | 6.76 (74.9) | 0.972 | 0.222 | 10.21 |
| `no-margins` | 1.59 (44.7) | 5.51 (54.1) | 9.85 (62.7) | 6.58 (75.0) | 0.939 | 0.216 | 10.40 |
| `no-taper` | 1.55 (42.9) | 5.49 (53.0) | 9.91 (62.2) | 6.72 (74.4) | 0.920 | 0.226 | 9.94 |
| `no-run-times` | 1.55 (44.7) | 5.49 (55.7) | 10.42 (62.1) | 6.52 (74.5) | 0.924 | 0.234 | 10.03 |

The taper and the margins buy work more than admissions. The margins are the weakest, and would be the next to go. Learned times matter most where a
tenant lies. Two more were measured in `replay`. With every query waiting 300 s, counting such traffic for less, with more weight on a site's refusals,
took `alibaba-2` from 1.47 (46.6) to 1.20 (50.2). Without damping, fills at 30 times the rate and 5 s of staleness swung 4.6 times as far as one cell's, and
with it 1.05 times: it is [the mirror](herding.md), less its wider curves.

## Dollars

The bill counts toward the threshold in real units. That alone halved the bill on `ctc`, and to our surprise cut its refusals too: a query that is dear to
move is a large one that would hold links for long.

| an admission is worth | ctc, loaded | ctc-3, at half the load and four times as long |
| --- | --- | --- |
| $15 | 6.41 (70.5), $20,100 | |
| $25 to $29 | 6.24 (72.5), $24,000 | 3.54 (83.1), $79,900 |
| $50 to $60 | 6.39 (74.7), $30,600 | 3.10 (84.8), $85,100 |
| $100 | | 3.04 (86.4), $91,000 |

We chose $40. Capping the bill at half of a query's value, so that dollars alone never refuse, gave 6.86 (75.5) and $36,100 on the first column.
The price of our choice is that a very dear move, which the first prices made at any cost, now needs a higher `value` or setting.

## What did not help

| idea | result |
| --- | --- |
| A level that feeds on its own rent, as before; pooling the sites' refusals; long queries paying by the mean fill | Within the noise. |
| No rent below some fill; a second memory for refusals; memories that scale with the usual duration | The same. |
| A wall whose width follows the size of the queries | 6% on `day` in one fit, and 1% once the rest was refitted. |
| Real times by Little's law, so that running queries count | `lcg` 8.6 to 9.0, against 8.37. A new batch looks endless. Knowing the real times would give 7.01, with less work. |
| Planning arrivals within 0.1 s smallest first | 1 to 2%. |

## Bursts

`storm` refuses 11.5%, where the first prices refused 8.2% and the target was 9.0%. They [learned when bursts come](bursts.md) and made room, which was much of their code.
We tried a rent that follows the last second's arrivals. At best it gained 0.4 points on `storm`, and took `alibaba` from 1.60 to 2.92. Limited to
large surges, it gained under 0.1. The estate is nearly full when a burst comes, so choosing well within it gains little. The real traces decided, and the target is missed.
`tail` misses too, at 0.231 against 0.225.

## Faults found on the way

All three were missed by the fit, since no trace has them. We found the first two by reading the `grab` fault test against the formulas.

- **Like queries priced themselves out.** Three times too many identical queries kept a link 71% full, since their refusals raised the rent past what they could pay.
  A refusal now lifts the rent only to 1.2 times that, and the link is 99% full. Weighting refusals by the link's fullness reached 91%.
- **High values outlasted their spell.** The usual value learned only from admitted queries, and the old rent admitted none. Refused ones now lower it,
  and an empty estate forgets.
- **One planned time for every query** hid a tenant's long queries among its short ones, and the others' refusals rose from 10.8% to 16.5%. Learning by cores too
  gives 13.8% over 15 minutes, which is still more than the fifth that we allow. Learning sooner from overdue queries gave 13.4%. A tenant that understates every time by one factor costs the others 4% more refusals.

The planner had one too. On an idle estate, a job whose unsplittable inputs had a choice of copies and only just fitted was moved, or refused. That is bin
packing, and it now gets a short tabu search.

## A live cluster against `replay`

On the first 20 minutes of `alibaba` with seed 2, a cluster from `up` with the emulated WAN refused 0.79% for $2,076, driven by
`load --seconds 1200`. `replay` refused 0.77% for $2,032. Both ran a slightly earlier tuning.

The herding trial is `testing/benchmarks/run prices.Herding 30 200 tollgate:1:0 tollgate:12:5 no-damping:12:5`: 12 cells, gossip 5 s late and 30 times
the usual rate. It too ran before the last change to the prices.
