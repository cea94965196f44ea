# Room for dashboards among waves of batch

## The problem

Where dashboards with seconds of slack meet batch with minutes of it, and values differ a hundredfold, floors lost to `smallest-first`, which has no admission at all. No public trace has that mix,
so `testing/workloads/waves.py` makes four. On `swamped` we missed 3.49% of the value against its 0.26%, and on `heavy` 2.53% against 1.46%.

Nearly all of it was large dashboards that gave up on spare. Batch worth a hundredth as much had filled the sites with floors, and a floor is never taken back. The prices did not stop that. The wall keeps
about an 85th of a site, and these dashboards take a tenth to a third. The rent rises only after value has been lost, and waves are further apart than it remembers. Yet that batch loses little without a floor: it has minutes in which to find spare.

## The design

It is an airline's protection level. Queries fall into classes by core-seconds for each unit of value, a factor of two apart. For each site and class, a cell tracks the mean and the variance of what that class and all denser ones need in order to be on time.
A floor is priced as if the classes eight times denser were at their mean plus three deviations. It is still only a price, so the threshold and the flow decide as before.

## What was tried

Value missed %, on seed 2, in one cell. The code is in commit 24a3f6ff. Chance is about 0.02 on `alibaba`, 0.05 on `lcg` and `ctc`, 0.1 on `facebook` and 0.5 on `precious`. "Mixed" is `alibaba` with a quarter each of no deadline, 1.2, 2 and 5 times the plan.

| | `swamped` | `heavy` | `precious` | `alibaba` | mixed | `facebook` | `lcg` | `ctc` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 3.49 | 2.53 | 4.71 | 0.81 | 1.65 | 3.77 | 0.34 | 0.68 |
| a floor may not take spare that a better rank needs now | 2.51 | 1.51 | 4.75 | | | | | |
| that, and the recent peak as a hard limit | 1.50 | 1.42 | 4.13 | | | | | |
| that, and the peak counts in the price too | 0.18 | 0.21 | 4.22 | | | | | |
| mean and three deviations, in the price only, on sites only, classes by rank | 0.14 | 0.15 | 4.45 | 0.80 | 1.26 | 3.75 | 0.51 | 0.81 |
| the same, with classes by core-seconds, which needs no second plan | 0.12 | 0.09 | 4.37 | 0.81 | 1.27 | 3.74 | 0.50 | 0.78 |
| **and floors at 3 times the prices of full reservations, not 4.5** | 0.09 | 0.09 | 4.40 | 0.80 | 1.31 | 3.65 | 0.47 | 0.72 |
| three deviations alone, whatever runs now | 0.11 | 0.22 | 4.20 | 0.78 | 1.42 | 3.70 | 0.46 | 0.70 |
| that, with a memory of 60 s, not 300 | 0.22 | 0.34 | 3.89 | 0.81 | 1.61 | 3.65 | 0.35 | 0.66 |
| more deviations for a wider gap in density, as in Littlewood's rule | 0.10 | 0.11 | 4.56 | 0.81 | 1.35 | 3.71 | 0.46 | 0.73 |

I expected the hard limit to do the work. It did a half of it. With the price, batch also moves or waits before it reaches the limit.

Protecting links too took `facebook` to 3.49%, but its work on time fell from 73% to 54%: one transfer fills a link, so three deviations are the whole link.
Making queries without a deadline respect the levels cost 0.12 on mixed. They have no spare to fall back on, so they may use all the room. That also leaves a cluster with no deadlines exactly as it was.

## Across cells

Each cell reports its own levels with its prices, and the squares are added. Only steps of over 1% of a site are sent. The same figures go in the log's notes, so a new leader starts from them.

| three cells: missed %, work on time %, bill in $1,000 | before | after |
| --- | --- | --- |
| `swamped` | 2.52, 87, 3.1 | 0.08, 84, 2.7 |
| `heavy` | 1.79, 86, 3.8 | 0.22, 86, 3.9 |
| `precious` | 4.69, 94, 4.2 | 4.50, 90, 5.0 |
| `alibaba` | 0.83, 58, 14.4 | 0.79, 57, 13.5 |
| mixed | 1.64, 56, 18.4 | 1.33, 56, 18.1 |
| `facebook` | 3.82, 72, 11.6 | 3.71, 70, 11.8 |
| `lcg` | 0.42, 93, 65.7 | 0.47, 92, 65.8 |
| `ctc` | 0.77, 95, 21.0 | 0.67, 93, 20.4 |

So it costs one to four points of the work.

## Queries with no deadline among floors

Mixed `alibaba` still missed more than plain waiting, 1.44% against 1.34% on seed 1. Two thirds of that was queries with no deadline, refused as `congested`. Every refused floor raises the rent, though that query mostly goes on to run on spare.

| of their usual prices, full reservations pay | `alibaba` | `facebook` | `lcg` | `ctc` |
| --- | --- | --- | --- | --- |
| all | 1.39 | 4.44 | 1.40 | 1.78 |
| 0.6 | 1.21 | 4.32 | 1.22 | 1.69 |
| 0.35 | 1.08 | 4.47 | 1.07 | 1.58 |
| **the share of recent work that cannot use spare, and at least 0.35** | 1.07 | 4.52 | 1.08 | 1.66 |

All four are mixed, on seed 2, in three cells. The share is of work and not of queries, or many small dashboards with deadlines would make room cheap for batch without them.

## What is left

In `precious`, batch is worth as much for each core-second as the dashboards, so nothing is protected, though batch could wait and they cannot. [A premium for urgent room](protection-by-deadline.md) later mended that, and widened the gap here to 32 times. A trial that favoured queries with no deadline gained 0.04 on mixed, which is near chance.
The levels foresee that a burst will come, and not when. On the public traces with equal deadlines they gain almost nothing, so those misses have [another cause](deadlines-port.md#where-the-misses-are).
