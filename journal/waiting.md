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
