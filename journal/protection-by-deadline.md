# Room for urgent queries, whatever batch is worth

## The problem

[Protection by value](protection.md) keeps room only for queries that are worth far more for each core-second. In `precious` the dashboards are worth about as much as the batch, so nothing was kept.
Batch with minutes of slack filled sites and links with floors, and dashboards with seconds of slack were shut out. On seed 2 they were 3.33 of the 4.44% of value that was missed. For 1.32 of that a site was
over 97% reserved, and for 1.28 a link.

A throw-away trial made the classes go by deadline, and the levels a hard limit. It took seed 1 from 4.89% to 2.82%, but raised bills by up to 22%, dropped protection by value, left links out, and rewarded a short deadline.

## The design

- **Who is protected** goes by time: a query's deadline, or its learned running time if that is longer. With no deadline, it is its running time and its `max_wait_s`. Classes are a factor of two apart.
  `Peaks` keeps the same mean and three deviations as for value, now for links too, and also the value that those classes bring to the resource each second.
- **Who pays** goes by the learned running time alone, three classes above. So no deadline that a query states lowers its own premium.
- **The premium** is eight times the value that the floor would shut out while it runs. That share is taken as the square of the share of the protected room that is gone. It is a price and no limit,
  so a refusal can still name a value that would do, and worthless dashboards keep out nobody.
- **The premium buys no transfers.** The flow is found without it. If the query cannot pay, one more search of its subgraph includes the premium, under a cap of the first bill. Otherwise it goes on spare.
- A report has at most 500 steps of each kind. A longer one is made again with larger steps.

## How the premium enters the plan

Entries are value missed %, work on time % and the bill in $1,000, in three cells. The code of all three is in the commit "Try three ways to charge floors for the room that urgent queries need".

| `precious`, seed 2 | |
| --- | --- |
| before | 4.44, 91.4, 5.2 |
| in the flow's costs, like any price | 2.03, 92.1, 4.9 |
| only checked after the plan | 2.04, 92.0, 2.5 |
| **checked, and then one search with no higher bill** | 1.88, 92.9, 3.6 |
| that, at three times the value, not eight | 1.81, 92.2, 3.2 |

## Protection by value, with a wider gap

Protection by value [costs work](protection.md#across-cells). With the premium beside it, it matters less. The gap is in classes, and the real traces are seed 1, so that seed is no clean test.

| | `alibaba` | `facebook` | `lcg` | `ctc` | `heavy`, seed 2 |
| --- | --- | --- | --- | --- | --- |
| before | 0.80, 56.1, 14.4 | 4.06, 68.9, 11.2 | 0.36, 96.9, 65.2 | 1.61, 83.4, 19.9 | 0.17, 85.1, 3.9 |
| the premium, and the old gap of 3 | 0.78, 56.4, 14.4 | 3.96, 67.8, 11.2 | | 1.57, 83.7, 19.7 | 0.15, 84.7, 3.7 |
| **a gap of 5** | 0.80, 56.6, 14.5 | 4.00, 69.2, 11.3 | | 1.65, 84.8, 20.3 | 0.09, 85.2, 3.4 |
| 7 | 0.81, 57.0, 14.8 | 4.09, 70.0, 11.3 | 0.39, 97.1, 65.3 | 1.65, 86.2, 20.9 | 0.16, 85.9, 3.3 |
| no protection by value | | | | 1.66, 87.5, 21.4 | |
| that, and the bill counts 2.6 times, not 2.2 | 0.83, 57.0, 14.4 | | | 1.71, 86.5, 20.5 | |

The gap of 5 also took `precious` from 1.88, 92.9, 3.6 to 1.32, 95.4, 2.3.

## The result

The aim was at most 0.7 of `smallest-first`'s misses on the real traces and half on the waves, for 1.05 times the earlier bill, and no less work than release 0.5.0. Each entry is one run.
Seed 7, `chatty` and `tiers` were first run after the design was fixed. In `chatty` work is three times as dear to move, and `tiers` has three lengths of deadline.

| | before | after | `smallest-first` misses | share of that | 0.5.0's work |
| --- | --- | --- | --- | --- | --- |
| `alibaba` | 0.80, 56.1, 14.4 | 0.79, 56.8, 14.5 | 1.18 | 0.67 | 57 |
| `facebook` | 4.06, 68.9, 11.2 | 4.02, 68.6, 11.1 | 7.75 | 0.52 | 69 |
| `lcg` | 0.36, 96.9, 65.2 | 0.29, 97.0, 64.9 | 2.02 | 0.14 | 98 |
| `ctc` | 1.61, 83.4, 19.9 | 1.61, 85.3, 20.4 | 2.78 | 0.58 | 87 |
| `swamped` | 0.08, 85, 2.5 | 0.08, 84.9, 2.2 | 0.32 | 0.23 | 87.2 |
| `heavy` | 0.10, 86, 4.0 | 0.06, 86.2, 3.5 | 2.65 | 0.02 | 87.1 |
| `precious` | 5.07, 88, 5.0 | 2.36, 92.7, 2.8 | 7.41 | 0.32 | 90.1 |
| `alibaba`, seed 7 | 0.80, 56.4, 15.3 | 0.80, 56.9, 15.3 | 1.17 | 0.68 | |
| `facebook`, seed 7 | 3.54, 70.0, 11.5 | 3.52, 68.0, 11.5 | 7.81 | 0.45 | |
| `lcg`, seed 7 | 0.74, 94.4, 75.9 | 0.59, 95.7, 75.2 | 2.47 | 0.24 | |
| `ctc`, seed 7 | 0.75, 92.5, 18.9 | 0.79, 94.2, 19.0 | 1.68 | 0.47 | |
| `swamped`, seed 7 | | 0.08, 84.8, 2.3 | 0.39 | 0.20 | |
| `heavy`, seed 7 | | 0.07, 86.2, 3.4 | 2.95 | 0.02 | |
| `precious`, seed 7 | 5.67, 88.0, 5.7 | 2.98, 92.6, 3.0 | 7.60 | 0.39 | |
| `chatty` | 2.74, 88.4, 3.3 | 1.27, 92.6, 2.7 | 2.96 | 0.43 | |
| `tiers` | 6.58, 77.1, 4.2 | 5.32, 81.9, 3.4 | 9.72 | 0.55 | |

`facebook` with no deadlines gave the same decisions before and after, byte for byte. Five pairs of replays on a busy machine took 24 to 36 s of CPU before, and 27 to 42 s after. In the last three, run side by side, it was 29 to 34 and 29 to 31.

## False deadlines

`testing/workloads/lie.py` has one of three batch tenants misstate its deadlines, and the replay is scored by the true ones. Entries are the % of that tenant's value that is missed, on seed 2.
One query is 0.17 in `heavy`, and 0.88 in `precious`.

| it states | `heavy` | `precious` |
| --- | --- | --- |
| the truth | 11.8 | 1.8 |
| half of its slack | 23.1 | 11.4 |
| twice its slack | 11.5 | |
| no deadline | 35.2 | 8.8 |
| no deadline, and waits for a third of its running time | 36.4 | |
| no deadline, and waits for all its slack | 34.6 | 0.9, at twice the bill |
| that it cannot slow | 33.2 | |

I had expected short deadlines to be the danger. The lie that paid was to hide the deadline and wait, since full reservations ignored the levels and pay lower prices. It paid before this change too.

| full reservations pay | that liar misses in `heavy` | all value missed there | `ctc` with mixed deadlines, and no liar |
| --- | --- | --- | --- |
| before | 0.7 | 0.49 | 2.37 |
| neither protection | 1.9 | 0.50 | 2.29 |
| the premium | 6.6 | 0.17 | 2.78 |
| both protections | 32.4 | 0.15 | 2.74 |
| both, with an eighth of the premium if they cannot wait | | | 2.47 |
| all the prices of floors, if they may wait | 38.8 | 0.10 | |
| **both, as far as they may wait** | 34.6 | 0.15 | as with neither, since none of those waits |

The code is in the three commits from "Try charging full reservations for urgent room too". The second row has a gap of 7 in `heavy`. The prices of floors lost because a short wait would have cost eight times as much as none.

## What is left

- **Work on `ctc`, `lcg`, `swamped` and `heavy` is one or two points under 0.5.0's,** which protected nothing, and missed 27 and 19 times as much on those two waves. On `ctc` work and the bill rise together:
  no setting above reached 87% within $20,700, and the nearest took `alibaba` over its limit of 0.826.
- `facebook` lost 0.3 points of work on seed 1, and 2 on seed 7. Protection on links is the likely cause, and was not tried alone.
- `tiers` misses 0.55 of what `smallest-first` does. Its misses were not traced.
- **An honest tenant with no deadlines pays for the cure,** if its long queries wait among floors: it fares like the liar. A deadline, or `preemptible`, gives it spare.
- A client that hides its deadline and retries by itself, with no `max_wait_s`, is not held to the levels. That was not replayed. Holding it too cost honest queries 0.45 on mixed `ctc`.
