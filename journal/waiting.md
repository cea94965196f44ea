# Waiting, and a way in for large queries

## The problem

Prices refuse the queries that are worth least for their room, and at equal values those are the largest: on `day`, half
of the largest 1%. The aim was that with `max_wait_s` of 300, 90% of them get in, with no more refusals in all than
without waiting. And a release must not cost a pass over everything that waits.

## Disciplines

Replays of the reference `day`, seed 2, 3 cells, every query allowed 300 s. Commit 1aab7dd has them all, behind system
properties in `Knobs`.

| discipline | refused | largest 1% admitted | work | median wait | p99 wait |
| --- | --- | --- | --- | --- | --- |
| no waiting | 1.13% | 51.0% | 86.0% | 0.13 s | 0.31 s |
| first come, first served in each cell, no threshold | 6.88% | 73.7% | 84.1% | 299 s | 598 s |
| backfilling: the first blocked query holds room, others pass it in the rest; no threshold | 6.13% | 79.1% | 85.8% | 0.41 s | 300 s |
| prices, and waiting for a dip in them | 0.87% | 52.6% | 87.3% | 0.13 s | 121 s |
| prices, seniority and held room | 1.02% | 90.5% | 92.7% | 0.23 s | 300 s |

The first-come trial let some queries overstay their 300 s, which can only have flattered its refusals. Both classic
queues lose because the estate is overloaded for the better part of an hour: something must be refused, and a queue
refuses whoever times out, mostly small queries.

## What was guessed wrong

**That held room would be the lever.** It changes nothing on `day`: 91.5% of the largest with it, 91.7% without. A large
query there needs a few percent of a site, which is usually free. It is refused by price. Holding stays because it is the
only thing that saves a query that needs most of a resource from a stream of small ones, and `LeaderTest` has that case.

**That plain waiting would let them in.** It only shaves the peaks: 52.6% against 51.0%. The same queries are the dearest
five minutes later.

So the gain with age has to grow with size, and faster than the price does. That moves the refusals from the largest to the
next largest, and since those are smaller, there are more of them. The trade is made up for by running the estate fuller.

## The shape of seniority

The threshold is `value` x (1 + (wait / T)^a x (size / L)^p), with the size, a multiple of the mean work, kept between L and G.

| T | a | L | G | p | refused | largest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| *seed 2, one cell; 1.125% refused without waiting* | | | | | | |
| 300 | 2 | 5 | none | 1.3 | 0.91% | 73.0% |
| 300 | 2 | 7 | none | 2 | 1.19% | 80.6% |
| 200 | 2 | 7 | none | 4 | 1.60% | 96.0% |
| 200 | 4 | 8 | none | 1.5 | 0.88% | 79.8% |
| 150 | 4 | 7 | 11 | 3 | 0.76% | 84.9% |
| 200 | 4 | 6 | 13 | 2.5 | 1.12% | 92.0% |
| 200 | 4 | 3 | 16 | 1.8 | 2.12% | 99.4% |
| *seed 3, three cells; 0.904% refused without waiting* | | | | | | |
| 170 | 4 | 6 | 12.5 | 2.5 (chosen) | 0.92% | 91.8% |
| 150 | 4 | 7 | 11 | 4.5 | 1.05% | 95.0% |
| 130 | 4 | 6.5 | 12 | 3 | 0.93% | 92.4% |
| 120 | 4 | 6 | 12.2 | 2.5 | 0.93% | 90.7% |
| 170 | 4 | 6.5 | 13 | 3, and a gain that falls again past 1.4 G | 0.74% | 86.0% |

The cap G helps: one giant let in pushes out several queries that also count among the largest. A shorter T fills the estate
further, until small queries start to wait too (a median of 0.37 s at T = 120). Past that, every shape lies on one line, about
0.04 points of refusals for each point of the largest.

The constants were fitted to `day`. On seed 2 both aims are met, and on seed 3 refusals rise by 0.01 points. On seed 1, 90.7%
get in, but refusals rise from 0.90% to 0.97% (0.91% to 0.98% under the later prices), a miss until the next section's change; with G = 12.2 it was 89.6% and 0.92%. Part of what is left cannot be
had: "largest" is judged by the real running time, which the scheduler does not know.

## Running the estate fuller

With every query allowed to wait, sites still stood at 95% while queries were refused. Commit 9bd4449 has these trials. Entries are the percent
refused and the percent of the largest 1% admitted, in replays of `day` with 3 cells.

| design | seed | refused | largest 1% |
| --- | --- | --- | --- |
| as above | 3 | 0.92% | 92.0% |
| every waiting query's value counts 4 times, which lowers the wall | 3 | 0.94% | 91.1% |
| 20 times | 3 | 1.20% | 85.7% |
| **the headroom is cut to 0.3 of the usual** | 3 | 0.69% | 92.1% |
| to 0.1, with a wall 0.3 times as high, and values doubled | 3 | 0.91% | 83.6% |

**We blamed the wall, and it was the headroom.** A level follows the mean price, so it settles where the rent equals it, which is a set distance
below full. Higher values only raised the levels. That distance now shrinks with the share of the traffic that can wait. Sites stand at 97 to 98%.

Most refusals were then for want of room at the last look, and not by price. On seed 4, with later steady prices:

| design | refused | largest 1% |
| --- | --- | --- |
| headroom 0.15 | 0.73% | 90.3% |
| and a smooth step in size, in place of L, G and p | 0.73% | 89.7% |
| with no held room | 0.70% | 88.3% |
| with room held only in the last minute | 0.73% | 90.7% |
| with room held as before, and more looks as the wait ends | 0.72% | 90.7% |
| **and headroom 0.3, and T = 190** | 0.79% | 91.9% |

The step gained nothing, and stays because it follows the chance that a query turns out to be among the largest. Holding late was as good as
looking more often, and the two did not add up; it would starve a giant with a long wait for most of that wait. The last row is on the
same line as the one before, and was chosen for its margin on both aims and its lower median wait (0.18 s against 0.23 s). Using a tenant's learned
overrun in the size was not tried, since `day`'s tenants have none.

On seed 1 both aims are now met; [docs/waiting.md](../docs/waiting.md) has the figures. With only half of the queries of seed 3 allowed to wait, the
smaller headroom took refusals from 1.17% to 1.14%. That is still above those with no waiting, as seniors push out queries that cannot wait.
With 10 s on every query it took them from 0.81% to 0.78%.

## Whom a release wakes

| rule | plans for each release, with 5,000 and 50,000 waiting |
| --- | --- |
| solve everything again | 5,000 and 50,000 |
| wake those whom the resource's free room could serve | 24 and 236 |
| offer only the room that has fallen free since, and let a crowd nap longer (chosen) | 7 and 50 |

The second rule looked right and still grew with the crowd. Under prices a resource is rarely full: it has free room that
nobody can afford, and every release offered that same room again. A turn of the leader also planned up to 170 woken queries
before it looked at its inbox, which put 7 to 13 ms on a new query's p99. It now takes about three.

## The second design

Everything above was fitted to `day` with polite tenants, and is gone: seniority, the smaller headroom, gathering and the budget of second looks.
Small replays showed why. Letting `ocean`'s queries wait refused more of them, not fewer. Twelve waiting queries held the estate nearly
empty. A tenant's backlog shut out another tenant, a value of 1,000 waited behind six of 1, and nothing was ever held on a quota.

The new rules are in [docs/waiting.md](../docs/waiting.md). The trials below are replays of seed 2 under the new prices. Entries are the percent
of value refused, and in brackets the percent of the largest 1% admitted. The variants were system properties in a scratch build, and are not committed.
Each entry is one run, and small differences may be noise.

### Held room

| design | `facebook`, 300 s | `ctc`, 300 s | `ctc`, wait = duration | `alibaba`, 300 s |
| --- | --- | --- | --- | --- |
| no waiting | 5.94 (65) | 6.04 (57) | 6.04 (57) | 1.64 (28) |
| nothing is held | 1.32 (77) | 0.52 (82) | 1.75 (89) | 1.16 (30) |
| two resources; a full holder may pay 30 times its value | 3.42 (82) | 0.42 (83) | | 1.17 (28) |
| the same, with an allowance of 10 | 2.78 (83) | | 2.11 (89) | |
| the holder's own run counts toward the allowance | 2.25 (81) | | 1.83 (90) | |
| only in the last 40% of the wait | 2.66 (85) | | 1.92 (89) | |
| never on links | 1.30 (78) | | 2.19 (91) | |
| a holder pays only its value | 3.27 (83) | | 1.77 (89) | |
| **one resource, a link only if nothing else blocks, and only its value** | 1.33 (78) | | | 1.16 (29) |

**We expected the test of worth to make every hold harmless. On links it did not.** A refusal names several full links, and the query needs a whole
route. The holds idled links that it then did not use, and the test saw only one link's traffic. With that first design, waiting also raised `ocean`'s refusals from 10.9% to 18.8%.
With the last, it cut them to 9.6% on seed 2. Holding still gains nothing on these traces. It is there for the query that needs most of a site or quota.

The first design kept 4% of a held resource open. A table test showed that a steady stream refills that slack from each release, so the hold never grows.

### Large queries

The aim was 85% of the largest 1% on `day` with 300 s, with no more refused than without waiting. **We missed it, and raise no threshold at all.**
In the trials, a large query's threshold rose with the square of the time, over the last part of its wait.

| gain | times the mean work | from | `day`, 300 s | `facebook` | `alibaba` |
| --- | --- | --- | --- | --- | --- |
| no waiting | | | 1.29 (51) | | |
| **none** | | | 0.86 (57) | 1.33 (78) | 1.16 (29) |
| 1 | 8 and up | 0.5 | 0.84 (64) | | |
| 2 | 11 to 30 | 0.5 | 0.93 (70) | | |
| 4 | 11 to 30 | 0.8 | 1.05 (76) | | |
| 3 | 8 to 30 | 0.5 | | 1.42 (80) | 1.20 (32) |
| 3 | 8 and up | 0.5 | 1.79 (77) | 1.74 (89) | 1.23 (34) |
| 10 | 11 to 30 | 0.8 | 2.26 (81) | | |
| 15 | 10 to 40 | 0.9 | 2.37 (84) | | |
| 3 | every query | 0.5 | 2.87 (73) | | |

We first chose the gain of 4, which commit 2038af6 has. On seed 1 it refused 1.43% (75), against 0.93% without waiting, and refused more on all four real traces. So it went, and seed 1 now gives 0.84% (61).

There is a cliff at about 77%: the admitted work stays under 90%, and each further large query pushes out many. The first design reached 92% at 94% of the work, under
prices that let sites stand at 98%. We did not find what stops the new ones at 90%. Counting a waiting query's refusal for a quarter, or a twentieth, did not help.

- **Paying for large queries out of what waiting had saved** looked like a proof that waiting cannot hurt. Crediting the whole surplus never bound. A tenth of it gave 0.92 (64), no better than a small gain.
- **The smallest first**, within a tenant, gave 3.00 against 3.42 on `facebook`, 0.50 against 0.42 on `ctc` and 1.35 against 1.17 on `alibaba`. Age is easier to explain.
- **A threshold that starts at 0.3 of the value** gave 1.42 against 1.32 on `facebook`.

### Money

Waiting for a cheaper placement cut the bill at 300 s from $42,900 to $28,900 on `ctc`, from $22,400 to $18,000 on `alibaba` and from $12,500 to $12,200 on
`facebook`. Refusals went from 0.42 to 0.42, 1.36 to 1.17 and 3.37 to 3.42.

### The second look

It had a budget of 0.25% of arrivals, and also applied in a single cell, which had slowed two refusals in `LeaderTest`. Now only room that other cells hold is doubted,
and only by the first query to find a resource full in 20 s. A completion that is on its way from a client of the same cell is no longer waited for.
Gathering was dropped untried against the new prices. A crowd that is queued together is still planned smallest first.

## The third design

This was built, and measured, with backfilling: held room was lent to queries that would end before it was needed. That is a feature, and
was taken out before the release. The fixes below hold without it, but the trials' figures include it.

Four small replays failed. Nothing was ever held at a site with a guarantee, even of one core. A newcomer never got in behind twelve backlogs, since ties went to the oldest.
Held room turned away queries that would have ended in time. And one tenant's values priced another out of idle room. Writing them as tests, in `WaitingTest`, showed two more:
a query that needs most of two sites starved, and so did one that was larger than the backlogs' queries.

### What replaced what

| before | now |
| --- | --- |
| One resource was held: the first that the refusal named. | The query is planned on the estate as it will be when its wait ends, and holds all that this plan lacks. Pools and quotas need no case of their own. |
| All that fell free was held. | Only what the planned ends will not provide is held, and it is lent to queries that end in time. |
| `RecentDemand` estimated the value turned away, the usual size and the usual time, with three constants to use them. | It is gone. With backfilling, each query that must end costs one like it, and the running queries say what those are worth. |
| A holder could find that it could not pay for the room. | A second plan asks first. |
| The order was value over cores held. | It is value over work, and grows with each round of turns that a tenant misses. |

**We meant to write less code, and did not.** It grew by about 250 lines. The constants went from 17 to 13, in `WaitingRules` and `TimeoutPolicy`.

We worked through start-time fair queueing on paper, and did not build it. A tenant's debt would delay its one urgent query, a worthless giant would move the virtual time
past the precision of a double, and a newcomer behind 50 backlogs on one slot would wait a whole round, which was longer than its wait. Counting missed rounds has none of these.
Holding only for the head of the line, as EASY does, was dropped on paper too: a head that can never start would stop all holding.

### Trials

Replays with a wait of 300 s. Entries are the percent of value refused, the percent of work admitted, and the bill, as means over the seeds. The variants were system properties in scratch builds.
One run of `facebook` moves by 0.1 or more with any change at all, so only its seven-seed column can tell designs apart.

| design | `facebook`, seeds 2 to 8 | `facebook`, 2 and 3 | `ctc`, 2 and 3 |
| --- | --- | --- | --- |
| the second design | 1.74, 75.7, $13,300 | 1.74, 75.0, $13,300 | 0.54, 92.4, $32,000 |
| nothing is held | | 1.79, 74.0, $13,300 | 0.55, 92.2, $31,400 |
| links are held like cores | 1.83, 75.0, $12,700 | 1.83, 74.6, $12,700 | 0.59, 92.0, $31,600 |
| the same, with an allowance of 10 | 1.76, 75.8, $13,000 | 1.72, 74.9, $13,000 | 0.54, 92.3, $31,200 |
| links are never held | 1.73, 75.7, $13,300 | 1.86, 75.9, $13,400 | |
| **a link costs five times as much to hold** | 1.77, 76.1, $13,100 | 1.79, 75.8, $13,100 | 0.58, 92.2, $31,400 |

Holding still gains nothing on these traces, and links again were where it hurt. Never holding a link was as good, but would starve a large transfer whatever its value.
A lower allowance for everything would do the same to a query of value 1 that needs most of a site.

These changed the form in which links are held like cores, and none was kept:

| change | `facebook`, 2 and 3 | `ctc`, 2 and 3 |
| --- | --- | --- |
| cores in the order, in place of work | no change: it has one tenant | 0.58, 92.3, $31,900 |
| the smallest first within a tenant | 1.81, 70.9, $12,500 | 0.61, 91.7, $31,300 |
| 16 vain plans for a release, and naps of 8 s at most | 1.93, 75.1, $12,700 | 0.59, 92.3, $32,200 |
| 2 vain plans | 1.88, 74.1, $12,600 | 0.55, 92.1, $31,500 |
| a delay counts 4 times as much against a saving | 1.86, 74.4, $12,900 | 0.55, 92.5, $39,600 |
| 0.4 times as much | 1.77, 75.2, $12,700 | 0.56, 91.9, $29,300 |


Seed 1 was run once, at the end. With 300 s, `facebook`, `lcg` and `ctc` refuse 0.04 to 0.10 less, `alibaba` the same, and every bill is 2 to 4% lower. Without a wait, `lcg` went from 7.18% to 7.19%, and
from $58,900 to $59,300. The new order also applies to queries that wait under a second for news of a release, and counting cores instead gives the old figures. Seeds 2 to 4 did not move at all, so we left it.

**A stale forecast starved the holder.** The running queries' ends were gathered once a second. With backfill of half a second, all of them had ended by then, the resource looked
unknown, and the start moved a minute out. New bookings now join the gathered ends.

### Loud values

Two tenants each ask for three quarters of a site. One states a value of 10^9, and the other 1. At best the second has two thirds refused, and it had 96%, with a fifth of the site idle.
If the values were true, that would be right: any chance of turning the first away outweighs all of the second. But anyone can state any value.
So to one tenant, the others' values count for at most a multiple of its own. Entries are means of seeds 2 to 4, or seed 1 in the rows with one figure.

| multiple | the polite tenant's refused | the loud tenant's |
| --- | --- | --- |
| no limit | 95% | 0.7% |
| 10 | 80% | |
| 5 | 72% | 4.5% |
| **4** | 73% | |
| 3 | 68% | 6.3% |

The price is that a tenant whose high values are true loses about 5% of its queries in such an overload. A guarantee or a wait protects it.
The limit is between tenants, so one tenant's own values still rank its queries, and traffic of equal values is priced as before.
We did not take the unit of the prices from the quietest tenant, since one that whispers could then bring all prices down.
The simulation found that a value of 0 made the discount infinite. Such a query now gets none.

## Other numbers

The four small replays were swept. `large_beside_guarantee` passed all 16 settings (three owners, 1 to 1,000 cores), `many_backlogs` all 19 (1 to 100 tenants, 1 to 50 slots) and `loud_value` all 13 (1 to 10^9).


## Did other rows get worse?

On seed 1, several rows differ from the second release's by a last digit, either way. The runs part when one commit comes a millisecond later, or queries that wait for news go in another order, and prices then amplify it.
As a control, each arrival of seed 1 was moved by up to 2 ms. The second release itself then refused 6.36 to 6.61% of `ctc` for $23,500 to $23,800, and 1.56 to 1.64% of `alibaba` for $14,000 to $14,300.

These are paired differences, new less old, on seeds 2 and up and on those moved traces, with standard errors. One pair of each but `ctc` was run before the wait for a due release.

| trace | pairs | value refused, points | work, points | bill, % |
| --- | --- | --- | --- | --- |
| `facebook` | 11 | +0.02 ± 0.03 | -0.1 ± 0.2 | -0.2 ± 0.1 |
| `ctc` | 7 | +0.01 ± 0.04 | +0.05 ± 0.07 | +0.2 ± 0.4 |
| `alibaba` | 4 | -0.01 ± 0.01 | +0.02 ± 0.04 | +0.1 ± 0.1 |
| `lcg` | 3 | -0.03 ± 0.02 | +0.03 ± 0.08 | +0.1 ± 0.2 |
| `ocean` | 2 | -0.01 ± 0.02 | +0.03 ± 0.06 | +0.1 ± 0.1 |

With a wait of 300 s, `facebook` refused 0.17 less on both seeds tried. We found no loss to mend, and fitted nothing to seed 1.

## The rules in full

A caller that has paused between its requests gets twice that pause on top, up to `lease_s`. Once it has gone on asking for as long as it had before the pause, the pause fades by half a second for each second.
So a steady poller can miss a turn only in its first pause.

1. The tenant with the lowest load goes first. Load is the work that it has running on what it waits for, with the waiting query's own, divided by that query's `value`. Work is cores times expected seconds.
   If tenants have [weights](../docs/tenants.md#weights), those decide instead.
2. A tenant moves up with each round of turns in which it gets none, so none starves. After one such round its value counts double, and after two, triple. A round counts only if somebody was asking for one of its queries.
3. Within a tenant, or at equal loads, the highest `value` goes first. At equal values, the query that must start soonest goes first.

A query that still does not fit is skipped. The offer ends after four failed plans, so a long line costs no more than a short one.
After 32 failed plans in a row, a resource is offered for only four plans a second, and four more for each offer that is taken.
Prices can fall without a release, so each query is also planned again every 1 to 21 s (less often in a long line), and when its wait ends.

Held room is still used by these, through any cell:

- waiting queries of higher value, and any query worth more than the hold may cost
- waiting queries that are ahead in the line, until they have taken as many cores as the large one needs

Room is held only while all of these are true. They are checked at each of the query's plans.

- It can start before its wait is over, and can pay the prices that it will then meet.
- The hold costs others at most 30 times the query's own value. The cost is the value of the queries that must end to make room, five times that on a link, plus what the hold has turned away so far.
  So a query that must displace hundreds of small ones needs a higher `value`.
- None of that room is held for a query of the same or a higher value.
- It has no [deadline](../docs/deadlines.md), and is not [preemptible](../docs/preemption.md).

A hold applies in all cells. The resource's owner judges it by every cell's queries there, and what any cell turns away counts toward its cost. It ends if the waiting query's cell falls silent.
