# Floors, and a place on spare

## The problem

A reservation was a ceiling as well as a floor, so queries were refused while capacity stood idle. In a fluid model with deadlines of twice the planned time, a scheduler with no admission
at all, which serves the smallest query first, missed fewer deadlines than our default on eight of nine traces. That model also gave a design: reserve a floor, run the rest on spare by a fixed
rank, and let a query that cannot buy a floor keep trying until spare reaches it. This entry is about building it on real cells, where a decision is final and no leader sees the whole estate.

All figures are value missed %, work on time % and the bill in thousands of dollars. The sweeps used one cell and seeds 2 and 3; `storm` and `day` were cut to their first 40 minutes.
A run differs from its neighbours by chance too: about 0.02 on `alibaba`, 0.1 on `facebook` and `ctc`, and 0.05 on `day`. **Seed 1 is not a clean test.** I ran it once part way, saw that
the bills were 1 to 8% over the targets, and went on to fit the weight of the bill on the other seeds.

## How a leader knows that spare would reach a query

A placement cannot change, so "keeps trying" has to mean that the decision waits. The leader must then judge the spare.

| option | verdict |
| --- | --- |
| Ask the sites, in the probe's echo | They know real use. But it lengthens the hottest message, lags behind the leader's own admissions, and is blind to holders that never ask. Not built. |
| **Each cell sums what its queries want above their floors, by resource and by power of two of the rank, and gossips that** | Exact for its own, 0.2 s late for the others. It counts a query that is held up elsewhere as if it ran. |

I expected that overcount to matter. Counting only 70% of it changed nothing (`facebook` 3.75 against 3.65, `storm` 5.65 against 5.85). A new leader starts with none of it, and is for a while too hopeful.

## Are floors worth having?

| seed 2 | `alibaba` | `facebook` | `lcg` | `ctc` | `storm` |
| --- | --- | --- | --- | --- | --- |
| no floors, lowest bill | 1.21, 50, 9.2 | 7.20, 44, 7.9 | 2.09, 81, 49 | 2.93, 78, 15.5 | 9.06, 62, 1.8 |
| no floors, may pay 30% of its worth to reach spare | 0.92, 54, 12.7 | 5.08, 40, 10.2 | 0.82, 88, 64 | 1.69, 84, 19.3 | 6.17, 70, 5.0 |
| no floors, placed by the prices on what its rank leaves | 0.88, 53, 16.7 | 5.10, 42, 10.5 | 0.81, 87, 76 | 1.76, 84, 23.1 | 5.94, 71, 5.5 |
| floors at the old prices | 0.82, 56, 15.6 | 4.84, 77, 12.7 | 0.61, 93, 89 | 0.64, 94, 23.8 | 6.10, 78, 6.1 |
| the same, and a refused floor raises the rent | 0.81, 56, 15.6 | 3.76, 72, 12.2 | 0.48, 93, 84 | 0.66, 94, 23.8 | 5.93, 78, 5.9 |
| the same as two above, with crowding on reservations alone | 0.94, 61, 19.4 | 4.99, 80, 12.7 | 1.98, 95, 119 | 0.90, 97, 28.8 | 8.52, 81, 5.8 |

I had guessed that pure priority with good placement might win outright, since it protects small queries perfectly. It comes close on misses, and loses up to half of the work: large queries
are started, pushed aside and thrown away. A floor is what lets them finish.

## What did not matter

On `facebook`, `ctc` and `storm`, each of these was within chance: the rank by the running time to the power 0.7 or 1.3; adding total cores to it; ranking by the cheapest placement and not the chosen one;
asking spare for 0.6 or 1.5 times the speed that is needed; trying full speed first; charging a floor for the longer time that it may be held; giving up by half the expected time.
Ranking by the planned time and not the learned one helped the scheduler with no admission, and did nothing here (`ctc` 0.67 against 0.69, `lcg` 2.29 against 2.27).
A threshold that rises as a query waits helped `facebook` by 0.2 for a higher bill, and was left out.

Smaller floors look tempting and break the promise. With the 90th percentile of overruns, 0.9% of `facebook` ended late with a floor, and with 0.8 of the worst, 0.8%. Both missed more in all.

## The prices of a floor

The model said three times the old prices. That helped `facebook` and `storm`, and raised `alibaba`'s bill: a higher rent also steers, and paid for transfers that saved little. What spare changes is the
worth of the whole purchase, so the bill has to count for more too.

| | `alibaba` 2 | `ctc` 3 | `facebook` 2 | `day` 2 |
| --- | --- | --- | --- | --- |
| twice the rent and wall | 0.86, 55.3, 15.9 | 0.95, 87.3, 26.6 | 3.68, 70.3, 12.0 | |
| and twice the bill | 0.89, 55.5, 12.7 | 1.10, 85.5, 22.9 | 3.71, 70.4, 11.6 | |
| 1.6 times the bill, four times the wall | 0.85, 54.7, 14.3 | 1.01, 86.1, 23.8 | 3.73, 68.7, 11.6 | 1.19, 85.7, 5.4 |
| a site's rent four times as high when full, and steeper (9 for 3.5) | 0.79, 57.0, 15.0 | 0.91, 89.1, 24.8 | 3.77, 69.1, 11.4 | 1.10, 86.0, 5.2 |
| twice the bill, and crowding counts 0.6 of what is wanted, not 0.9 | 0.82, 57.1, 14.9 | 0.96, 89.7, 23.8 | 3.77, 69.0, 11.3 | 0.95, 86.6, 5.0 |
| and a steeper, lower rent on links | 0.84, 57.4, 14.9 | 0.95, 89.5, 24.0 | 3.70, 75.3, 11.7 | 0.89, 87.0, 5.2 |

The steeper rent was the surprise, and gained on both misses and work. A gentle rent guards against later arrivals, and spare now does that for nothing. The chosen figures lie between the last three rows.
Queries without a deadline keep their own prices.

## Floors that come too late

In `storm`, 0.5 to 0.7% of the value ended late with a floor. These queries had waited through a burst, bought a floor of 1 at the last moment that their plan allowed, and then overran.

| the last floor is given when the time left is | missed | late with a floor |
| --- | --- | --- |
| the planned time, at twice the old prices | 5.22 | 0.52 |
| the worst overrun, at those prices | 6.14 | 0.06 |
| a quarter of the way to it, at the chosen prices | 6.21 | 0.42 |
| half of the way | 6.56 | 0.22 |
| all of the way | 7.21 | 0.08 |
| **half, and afterwards it may pay 2 or 5% of its worth to reach spare** | 6.11, 5.86 | 0.26, 0.24 |
| the same with 15% | 5.80, and a bill 15% higher | 0.24 |

So keeping the promise costs admissions, mostly because a query on spare was tied to its lowest bill. We allow 3%. Allowing it from the start gained nothing, since a floor is then still the better way to move.
The chosen prices are worse for `storm` than plain high ones, by about a point. They were kept for the real traces' bills.

## Other deadlines and traces

None of these was used in fitting. The second figure is the scheduler that serves the smallest first, as it was first written.

| value missed % | deadline 1 | 1.2 | 5 |
| --- | --- | --- | --- |
| `facebook`, seed 4 | 5.7, 12.2 | 5.5, 11.6 | 2.8, 7.1 |
| `ctc`, seed 4 | 3.8, 6.1 | 2.8, 3.7 | 0.5, 1.2 |

At twice the planned time, `tail` gave 0.12 against 0.52, and `facebook-light` 0.43 against 0.53.

## What is left

A query that starts on spare never buys a floor, which was worth 5% in the model.

## Replay

Sites share by the same `Spare` class as live agents. A live offer takes a few rounds to settle, and `replay` goes through the slowed queries in order of rank, which gives the settled shares at once. It also takes spare
back at once, since the scorer allows no moment of overuse. Both flatter it a little: the live comparison in a727598 says by how much. A first version offered to every running query in every round, and spent
a third of its time there. Only the last in rank can lose anything, so it now cuts from that end.
