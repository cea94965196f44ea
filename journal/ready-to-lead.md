# A follower that is ready to lead

The aim was normal waits 4 s after a leader's loss, at 70% of the peak. **It is missed.** On 300 machines, c6afc84e took 14 s, and these changes have not run there.
On four cores of a machine at a load of 50 to 70, `faults` measures 5.25 to 8.25 s. No run lost a lease.

At 70% of the peak, a gap of T is made up after 3.3 T at best. So 4 s allows a gap of 1.2 s, with full speed from the first decision. A silent leader keeps its place for 1.1 s.

## Where the time went

One cell of three replicas ran as real processes, with 10,000 tenants' limits, 2,000 queries a second and about 45,000 leases. Its leader was killed. This is one run, from Ratis's log and the JVM's.

| s after the kill | | spent on |
| --- | --- | --- |
| 0.18 | the election starts | the refused connection, and a poll |
| 0.22 | it is won | |
| 0.57 | Ratis has committed its first entry | loading some 250 classes that only a leader uses, and two round trips |
| 1.1 | the ledgers have been compared | **waiting for a heartbeat** |
| 1.32 | it leads | the opening's commit, a collection, and 64 ms in the leader's constructor |
| 2 to 3 | waits are normal | the backlog |

## What changed

### Followers are told of the first commit at once

A new leader serves only once most ledgers match its own. A follower's can be compared once it has applied the new term's first entry. Ratis tells of a commit only with the next entry or heartbeat, and no entry
comes before the leader serves. So a busy cell waited half a second for nothing. An idle one did not, since its digests are equal anyway, which is why no earlier figure showed it.
The leader now sends a heartbeat for each answer that it has while it waits.

| s, three runs each | before | after |
| --- | --- | --- |
| from the first commit to leading | 0.75, 0.76, not logged | 0.26, 0.27, 0.45 |
| from the election's start to leading | 1.05, 1.14, 0.96 | 0.48, 0.65, 0.77 |
| the worst second's p99 wait | 2.0, 2.1, 1.8 | 1.2, 1.6, 2.0 |

The last row is within this machine's noise. The runs after also have the new rehearsal, which does not act on the first row. One more, which also killed the site's agent, took 0.94 s in the second row.

### The rehearsal has a failover

The old one led 12 sites with no limits, no groups of leases and no faults. The optimizing compiler leaves out branches that it has not seen taken, so a real successor threw much of that code away.
`Rehearsal` now has tenants' limits, groups, planner threads and a backlog, and loses its first leader's site halfway. A replica with peers at over 31 sites rehearses on 64, which reaches shared routes and tours.

To measure it at 300 sites and 10,000 tenants, a fresh JVM rehearsed, and then decided 5,600 queries of other traffic as a successor in the simulation's world. These are seconds of CPU, of which about 2 go on that work when warm. Old and new ran side by side, the third time on two cores.

| rehearsal | its own cost | then the deciding thread | then the whole process |
| --- | --- | --- | --- |
| the old one | 19, 18, 17 | 2.4, 2.5, 3.8 | 6.9, 7.0, 8.1 |
| the new one | 25, 26, 20 | 2.1, 2.5, 2.9 | 3.5, 4.3, 5.8 |
| three times as long, once | 36 | 2.0 | 3.1 |

The longer one was not kept: it costs each start 10 s more, and saves about one. The live heap at the end is 28 MB, or 46 MB on 64 sites, against 25.

**On three sites and real processes it gains nothing that I could measure.** The compilers took 5.4 to 5.7 s in the first 8 s, against 5.0 to 5.9, which was all the CPU that they could get.
Of the 1,700 methods that the quick compiler took up, half are Ratis's, and under 6% are of `admission` and `pricing`. No rehearsal without sockets and a disk reaches the former.

A rehearsal on the real topology, or on a sample of the log, was not built. Its memory and time would depend on what users send, on a replica that exits when its heap is full, and followers would play it while their cell is busy.

### A leader hands over before it stops

It polls the others, and orders one that keeps up to stand, as a slow leader does. It serves meanwhile, and does nothing if no majority would be left. A replica that is stopping neither stands nor looks fit, so a whole cell stops with no election.

In an idle cell, a leader of 0.5.0 was succeeded 1.04 s after SIGTERM. One of this build was succeeded after 0.13 s, by a replica of 0.5.0. At 70% of the peak it took 0.67 s. Each is one run.

## The fault tests

`busy-leader` and `busy-site` now have 10,000 holders with leases of 10 s, and `busy-stop` is new. Each ran once, on four cores, where the testbed uses only the quick compiler and no rehearsal.

| | peak a second | waits are normal after, s | leases lost | violations |
| --- | --- | --- | --- | --- |
| `busy-leader` | 8,300 | 5.25 | 0 | 0 |
| `busy-stop` | 6,500 | 6.5 | 0 | 0 |
| `busy-site` | 6,400 | 8.25 | 0 | 0 |

In `busy-stop`, the successor decided about 1,300 queries in its first second, and 6,200 in the next.

## Wrong guesses

- **That a follower must keep the leader's structures built.** The constructor takes 25 to 45 ms at 300 sites and 10,000 tenants with no leases, and 64 ms at three sites with 45,000. So nothing is kept, and nothing can go stale.
- **That the nodes' throttles start slowly after any outage.** In the model below, they cost nothing unless queries are held.

## What stands in the way

On 300 machines, the election began 1.1 s after the loss, and leading 1.1 s later. Half a second of that should now be gone. In the following seconds the cell decided 2, 261, 1,593, 2,737, 2,402, 2,287 and 9,716 queries, of 4,500 that came in each.

1. **Cold code.** The compilers took 14 s of six cores, and the leader's thread waited for a core as long as it ran.
2. **Held queries fill the nodes' throttles.** A third of the queries needed the dead site. A leader that is behind holds such refusals until it is sure, and 3,500 queries stayed there for 4 s on average.
   The nodes count them as a backlog. They answered 85,000 submits with 429, and the leader only 2,000.

I modelled the second with four real `Throttle`s before a queue that serves 9,000 a second, with an outage of 2.2 s, and 30% of the queries held for a time after it.

| held for, s | normal after, s | the same with no throttle | the fewest decisions in a second |
| --- | --- | --- | --- |
| 0 | 3.0 | 3.75 | 4,500 |
| 2 | 4.25 | 3.75 | 4,400 |
| 5 | 9.5 | 6.75 | 400, and then 10,200 in one |

The last row has the shape of the real run. The stand-in has no throttles, and recovers in 4.5 s. Three real sites at 2,000 a second did not show it: they recovered in 3 s, with 900 such answers.

## What grows with leases and tenants

One cell had 12 sites, 10,000 nested tenants with weights, guarantees and budgets of core-hours, and 200,000 long leases. These are milliseconds of one thread's CPU, in virtual time with the real ledger and leader.
Each is the range of seven takeovers in one process, after a first cold one, which is in brackets.

| | before | after |
| --- | --- | --- |
| applying the opening | 38 to 53 (75) | 40 to 58 (80) |
| the `Leader` constructor | 209 to 263 (325) | 138 to 181 (254) |
| its first 0.1 s, with the first decision | 34 to 57 (64) | 35 to 55 (59) |
| a checkpoint's snapshot, on the applying thread | 21 to 32 (60) | the same |
| a digest | under 1 | the same |

The constructor no longer indexes every tab of core-hours, which only a replacement reads, or looks through every lease for those on spare alone. Both are done in later batches and sweeps.
**The aim of tens of milliseconds is missed:** it takes about 230. The leader copies every lease into a table of its own, since the ledger belongs to another thread, and the opening walks them all to hand them over. Only a table that both threads can read would end that.
Asking a bit set which resources the cell owns, in place of each resource's state, gained nothing. The misses of the cache moved to the leases' claims.

### A restart's replay

That ledger's checkpoint is 7.3 MB. It takes 1.2 to 2.0 s of CPU to write, in the background, and 2.4 to 3.0 s to read and open. `CheckpointSchedule` allows 16 times those bytes of log between two.
A factor of 4 would cut the longest replay to a quarter, but write such a checkpoint four times as often, on every replica and at full load. It was left as it is.
It would not have helped [BK5](bugs/bug-BK5-a-replica-is-ready-and-elected-before.md), whose 250,000 admissions had not yet filled the first 32 MiB, and where a checkpoint would have held as many leases as the log.

## Queries that need the dead site

The real successor's profile settles which of the two it was. Over 10 s its thread ran for 34% of the time, its planners for 35%, and its compilers for 80% of one core of six. So it was mostly not being sent queries.

### Why they were kept for 4 s

The 3,467 slowest spent 1.9 s waiting and 1.8 s queueing to be planned again. By the code, three rules added up.

| rule | why it lasted | now |
| --- | --- | --- |
| An `unreachable` refusal waits up to 1 s while anything has just fallen silent. | A dead site's links are found silent one by one, as the patrol reaches them, and each began the second anew. | Such a link is no news. A query that cannot do without a site has only that site's grace. |
| A leader that is behind believes a silence only after 2 s in which others answered. | That held for each link in the refusal, from when it was found. | A link is down with its site. A query that needs a site which is down is refused, whatever else seems silent. |
| Those 2 s began with the new leader. | The site had been silent through the election too. | A site that has never answered this leader needs 1 s, if others answer in time. |

With the stand-in at `small rate=25000 loss=0.5 seconds=9 election=1.7 slow=3`, once each, which has no throttles:

| | before | after |
| --- | --- | --- |
| the p99 of queries sent at the loss | 5.8 s | 4.5 s |
| the p99 is under 300 ms again after | 6.0 s | 4.5 s |

The three were not measured one by one.

### The leader says which queries it keeps

It sends the notice that it already had for queries that wait for room, and the node takes the query out of its throttle. It does so only if the refusal names something silent, and most echoes of the last half second were in time.
A flood of such queries is still counted until each has been planned, and those that are planned again go before it, so the throttle closes as before.

A node could instead leave out the queries that later ones have overtaken, with no message. But a leader serves tenants in turn, so a flooding tenant's queries are all overtaken, and would pass unthrottled.

`LostSiteThroughThrottlesTest` has four real throttles, an outage of 1.7 s, half the peak, and 60 to 300 ms for probes and commits. Its times are those of the queries that do not need the site.

| kept for, s | normal after, s: not told | told | answers of 429: not told | told |
| --- | --- | --- | --- | --- |
| 0 | 2.3 | 2.3 | 3,096 | 3,096 |
| 1.5 | 3.2 | 2.3 | 5,203 | 3,294 |
| 2.5 | 4.2 | 2.3 | 10,138 | 3,294 |
| 5 | 9.5 | 2.3 | 45,159 | 3,294 |

The price is that every submit now asks for the notice, which costs the leader's node one entry in a map.

`faults busy-site` has no query that needs the lost site in its surge, so it does not show this. One run at a load of 118, with a peak of 8,600 a second, **missed:** waits were not normal within 12 s. It lost no lease.

### On real machines again

At d35d3b1f, with all of the above, the same loss took **12 s** in one run, against 14. The successor led 1.8 s after the loss, nodes answered 33,000 submits with 429 against 85,000, and no lease was lost.
But clients saw next to no decision for 3 s more. The 3,117 slowest queries, about as many as needed the dead site, spent 3.6 s at the leader: 1.8 s queueing to be planned, and 1.2 s waiting. Two collections took 0.5 s of that.

**A batch is answered only when all of it is decided,** and nearly every batch had such a query. That fits the times, though no trace shows it. So these refusals hold up the other queries at the client, whatever the throttles do.

Since then, such a query is not planned again while its site stays silent, and is looked at when the site will count as down, and not up to half a second later.
In the stand-in at `slow=2`, twice each in turn on a busy machine, the p99 of queries sent at the loss fell from 3.96 and 4.03 s to 3.74 and 3.88. Their median rose from 2.7 and 2.8 s to 2.9, and I do not know why.
Second plans hardly queue there, so I hoped that real machines would gain more. They did not: [the next loss](where-the-time-goes.md#the-runs-before-the-mix) took 18 s.

The next thing to try is to answer a batch early, with 202 for the queries that are kept for a silent site. It changes what a batch's caller may see.

**What is left.** A query that needs the dead site cannot be refused before the election, 0.5 s of silence and 1 s of grace have passed, which is 3.2 s. And at 70% of the peak, an outage of 1.7 s takes 5.6 s to make up, unless some queries get 429.

### The flood's 64%

It did not come back. One run before these changes decided 2,419 a second in the flood, against a measured peak of 1,960. One after them decided 3,954 against 2,677. Both kept all 300 holders, and both [recovered too slowly](bugs/bug-NEW3742-slow-end-of-a-flood.md).
In the first, the replicas' one core was full throughout, so no throttle left them idle.
Their collectors took 15 to 25% of it in the flood, on heaps that start at 48 MB, and 2% after it. The driver took 1.5 of the four cores, and may run on the replicas' one. So the ratio mostly measures the rig.
