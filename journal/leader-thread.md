# The leader's one thread

One thread books every decision of a cell, so its time for each is the cell's limit. [Earlier](bottlenecks.md) we measured that
with `bench peak`, where nearly everything fits. `bench contested` is harder: 16 clients each submit 500 of `day`'s queries at half size,
complete those that were admitted, and start again. There 00a83f6 was slower than the release before it.

The figures here are from 32 virtual cores that other work kept at a load average of 60 to 200, so they are about twice a quiet machine's,
and each is one run. `testing/benchmarks/run leader.LeaderRounds 0.5 8 3` runs the same loop around a leader with no network or disk.
[The manual](../docs/performance.md) has the quiet figures. [The planner](solver.md), the log and the front got faster at the same time.

## The limit

What must be serial is small: add to five counters, enter an ID in four tables, and take it out again. That is a few hundred nanoseconds.
But the query was built by an event loop, its plan by a helper and its outcome by the applying thread. So the leader reads about 30 cache lines
for each decision that another core wrote last, at about 100 ns each. That makes 3 µs, or 330,000 a second. It spent 34 µs on the busy machine.

| share of the thread, before | on |
| --- | --- |
| 43% | planning alone |
| 10% | its share of the drafts |
| 20% | commits and answers |
| 8% | taking queries in |

## Why it planned alone

I took it that drafts fell. Mostly they were never made. A round of drafts stopped once its queries added up to 0.5% of the estate's cores, and
needed 32 queries. A turn is sorted with the small queries first, so those were drafted and every large one was planned alone. A draft also fell once 1% of any of its resources had been booked,
which a single query often takes of a link.

| option | verdict |
| --- | --- |
| Give each helper a slice of the room | Not built. A large query would not fit in any slice, and prices would see a quarter of the load. |
| Draft in the background, on a copy of the room and the prices | Not built. It would take all planning off the thread, which is now under a third of it. But releases would come in meanwhile, so a refusal could be wrong, and the simulation could not run it as it runs live. |
| Repair a fallen draft | Not built. Few fall once they are judged by price. |
| **Draft all, and price each again before it is booked** | Chosen. |

Within a turn the room only shrinks, so every other placement has only become dearer. The rise in the draft's own price therefore bounds what a fresh plan could save.
A draft stands if it fits, still costs less than its threshold, and has risen by at most 5% of its query's value. The record has the new cost.

| change, each on top of the last | µs of the leader's thread | its share of planning alone |
| --- | --- | --- |
| The faster planner, with the old drafts | 12.5 to 12.8 | |
| Drafts are priced again | 11.5 to 13.8 | 4% |
| Five helpers for three, claims of several pieces, and routes and quota checks worked out by the helpers | 10.8 to 10.9 | 5% |
| No helpers at all, for comparison | 23 to 25 | |

The second row's gain is lost in the noise, since the larger turns of that run also had more refusals. Allowing a rise of 1% or of 10% made no difference that I could see.
Full inlining gave 9.8 to 10.1 µs against 12.1 to 13.3 in the run before it.

## A faster leader admitted less

On the whole cell the rate went from 36,600 a second at 00a83f6 to 76,500, but the share admitted fell from 81% to 63%. Nothing was wrong with the plans.
In a closed loop a query holds its room from its booking until its release, and a slow leader keeps most queries waiting with nothing held.

The waste was in the fair order. A batch is answered when its last query is decided. Light tenants' queries went first in all 16 batches, and then held their room idle
while the heavy tenants' stood in line. Finishing one batch before starting the next frees room sooner, and lowers the mean wait too.

| order | admitted, with the leader alone |
| --- | --- |
| Fair, turns of about 140 queries | 75 to 78% |
| Fair, turns of about 480 | 59 to 61% |
| Deep queues pool their turns, about 140 | 97 to 99% |
| The same, about 280 | 99% |

On the whole cell it gave 93%. Plain arrival order would have let a flood delay everyone. So a queue of up to eight keeps its own turns, and turns are pooled only while the oldest query has waited
10 to 250 ms. The lower bound keeps crowds that come together mixed fairly, which decides who gets the last of the room. The cost is that a tenant's own large batch can now wait up to 250 ms behind another's.

## Against the last release

In audited runs in turn on a machine with nothing else, `contested` made 1.63 times the decisions of 00a83f6 at the median, for 0.60 of the CPU, and `roomy` 1.14 times. The aims were 2 and 1.5.
I blamed their 12 s of warm-up, but that explains only the CPU: after 40 s, unaudited, it made 58,100, 59,700 and 63,100 a second against 33,400, 35,900 and 36,600, for 162 to 179 µs
against 345 to 370. So the 76,500 above, when the fair order was still in place, has not been repeated, and what limits the cell now is not known.
With queries 2.4 times as large, so that three in ten are refused again, the rate was only 1.15 times the old one at the usual size.
`replay` of `day` took 18 to 19 s against 24 to 27, and `wide` 47 to 52 s against over 200.

## What is left

No item is over 5% of the thread, and most are first reads of cold objects. Having the event loop digest each query would save about 5%, for a second form of every query, so it was not built.
