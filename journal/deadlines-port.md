# Bringing deadlines on to the released code

## The problem

Commit a727598 had [floors and spare capacity](floors.md), and was never released. The release that followed it fixed several hundred bugs in the same files, so a merge would have undone
some of them in silence. The core, `replay`, the audit and the simulation were carried over as one patch, and put at feature level 3, since a level 2 node drops a stored `floor`.

Left out of that patch: a hand-written JSON writer and an open-addressed table of names. Both were speed work, and the first was a second description of every decision's fields.
A live cluster refused deadlines until [its sites handed out spare](spare-sites.md), since a query with a floor of 0 would never have run. Reports, `what-if`, `advise` and `bound` refuse them too:
they count an admitted query as finished, at its whole bill.

The aim was to miss at most half of what `smallest-first` misses: 0.59% on `alibaba`, 3.85% on `facebook`, 0.5% on `lcg` and 1.35% on `ctc`. [Only `lcg` meets it](../docs/deadlines.md#figures).

## Where the misses are

All trials below are on seed 2, with deadlines of twice the planned time, and all but this table in one cell. Chance is about 0.02 on `alibaba`, and 0.1 on `facebook` and 0.05 on `ctc`.

| % of queries | rejected after waiting | gave up on spare | late with a floor | % of all work done by those that gave up |
| --- | --- | --- | --- | --- |
| `alibaba` | 0.59 | 0.24 | 0.01 | 4.1 |
| `facebook` | 2.22 | 1.54 | 0.04 | 2.9 |
| `lcg` | 0.37 | 0.05 | 0 | 0.1 |
| `ctc` | 0.41 | 0.31 | 0.02 | 1.0 |

With links a hundred times as wide and free, the estate is one pool of cores. That takes placement out of the question:

| value missed % | real links | free links |
| --- | --- | --- |
| `alibaba` | 0.81 | 0.62; 0.57 with floors nine times as dear; 0.58 for `smallest-first` |
| `facebook` | 3.82 | 0.31 |
| `ctc` | 0.69 | 0.13 |

So `facebook` and `ctc` are problems of placement, and `alibaba` is not. It offers about twice the estate's cores for hours. With free links no query of under 100,000 core-seconds
missed, and 276 of the 412 misses were of over a million. Every scheduler that we tried needs free links to reach about 0.59% there. That is evidence, and no proof: the hindsight bound is 0.25%.

## What was tried

The code is in commit 485a77ce. Each row changes one thing, unless it says otherwise.

| value missed % | `alibaba` | `facebook` | `ctc` |
| --- | --- | --- | --- |
| as it is | 0.811 | 3.82 | 0.69 |
| spare goes first to the speed that queries with no floor need | 1.350 | 4.28 | |
| the rank falls as a query's work gets done | 0.804 | 3.65 | 0.74 |
| that, and a needed speed counts eight times as much as speed above a floor | 0.790 | 3.79 | |
| that, and a query gets nothing unless it can have 80% of its need | 0.781 | 3.85 | |
| the rank by the sum of shares, not the largest | 0.841 | 3.76 | 0.75 |
| the same, with links at a tenth | 0.865 | 3.79 | 0.71 |
| admit on spare as if the rank were 4 times as bad | 0.879 | 3.68 | 0.71 |
| as if it were 4 times as good | 0.911 | 4.29 | 0.87 |
| as if it were 30 times as good | 0.922 | 4.14 | |
| floors at a third of the price | 0.849 | 3.82 | |
| floors at 2.7 times the price | 0.814 | 3.79 | |
| pay 30% of its worth to reach spare, not 3% | 0.802 | 3.80 | |
| the bill at its face value, not 2.2 times | 0.766, and a bill 19% higher | 3.80 | |
| **the worst overrun capped at 1.15 times the second worst** | 0.811 | 3.78 | 0.68 |

My main guess was wrong. A query with a floor is on time anyway, so I expected that it should yield its spare to one that has none. But one run in 65 is worse than the worst of the last 64,
and such a query needs spare too. Without it, 0.44% of `alibaba` ended late with a floor, where 0.001% had. Running small queries at full speed is cheap insurance.

The rank that falls with progress was the only clear gain on one trace, and it was lost on another. It would also have sites re-sort their queries in every round. It was not taken.

The cap on the worst overrun was taken. It costs nothing on these traces, and one run of 2 s that was planned at 0.2 s no longer gives its tenant full reservations for the next 64.

## Other deadlines

| value missed %, seed 1 | `alibaba` | `facebook` | `lcg` | `ctc` |
| --- | --- | --- | --- | --- |
| 1.2 times the plan | 1.34 | 5.87 | 2.12 | 2.87 |
| a quarter each of none, 1.2, 2 and 5 times | 1.61 | 4.84 | 2.42 | 2.61 |

## What is left

Rules for sharing and the heights of prices are flat. What remains is in placement: moving a query that is on spare, and buying a floor late. Neither was tried.

Later, with [protection levels](protection.md), these were flat too. The code is in commit 714482a8.

| value missed %, one cell | `ctc`, seed 4 | `ctc` | `facebook` |
| --- | --- | --- | --- |
| as it is | 1.17 | 0.68 | 3.63 |
| once no floor will come, admit on spare for 0.3 of the expected time | 1.16 | 0.71 | 3.69 |
| then pay 30% of its worth to reach spare | 1.17 | 0.74 | 3.65 |
| that, and 10% from the start | 1.23 | 0.81 | 3.87 |
| assume overruns of 0.1 to 1.2 for a tenant with under eight runs | 1.17 | 0.72 | 3.62 |
