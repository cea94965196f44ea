# A leader that only checks and books

## The problem

[300 sites on real machines](three-hundred-sites.md) made 71,000 decisions a second, and most cells had a p99 of over 30 s. Each leader's one thread was full.
A run of that estate takes 324 machines, so the causes were found in a stand-in. The aim was that it should decide 200,000 a second with every cell's p99 under 500 ms.
That is twice the real target, since it leaves much out. **It now does so at 400,000.** The aim for booking, 60 ms a second at 100,000, was missed.

## The stand-in

```sh
testing/benchmarks/stand-in rate=200000
testing/benchmarks/stand-in loss=0 seconds=7 settle=1   # the busiest leader's site is destroyed
```

It runs 24 real leaders and ledgers in virtual time, and a turn lasts as long as its CPU took. Raft is a delay of 5 ms, and there is no HTTP, TLS, collector or compiler in the waits.
Each leader has four planner threads, which are modelled. The leader says where its time goes through `Tracer`, and when its next turn is due through `Leader.beat`.
The short loop that feeds it is the stand-in's own, since `LeaderThread`'s is tied to Raft and to real time.

All figures are single runs of 2 or 3 s, on four cores of a machine that others kept busy. They rest on a thread's CPU time, which still varied by about a quarter between runs.
The 24 leaders share those cores' caches, so they are colder than on machines of their own. A higher rate means smaller queries, at the same load.

## Each change

Each row of this table includes those above it. All are at 100,000 a second.

| change | decided a second | cells under 500 ms | busiest thread, ms a second | of that, planning | applying |
| --- | --- | --- | --- | --- | --- |
| none | 82,350 | 10 | 999 | | |
| fair turns, a share for planning, and sums on demand | 95,465 | 18 | 999 | | |
| planner threads | 100,072 | 23 | 925 | 31 | 65 |

With the CPU kept out of the waits, the unchanged busiest leader needed 1,508 ms a second to keep up. Planning was 524 of those, and applying 209.
The first three changes were not timed apart here. Earlier trials of 55539368 were: fair turns took 57,715 a second to 91,091, and sums on demand took applying from 165 to 73 ms.
Flat tables in `Lines` and claims by index for the prices were not timed alone either. Before them, the prices' look-ups by name were 11% of booking.

The next table takes one thing away from the finished code, at 200,000 a second. That code also has the work on route search, loans, probes and renewals.

| | busiest thread | quietest | turns a second | commits | planners woken | busiest cell's p50, p99 in ms | refused value |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all | 396 | 190 | 245 | 124 | 245 | 74, 250 | 5.28% |
| no beat | 525 | 254 | 9,787 | 469 | 2,095 | 66, 240 | 5.23% |
| only crowds are drafted (`own_planning=Infinity`) | 390 | 336 | 246 | 124 | 245 | 76, 252 | 5.19% |

The three bills were within 1.6% of each other, and that of the first row was the lowest.

### Fair turns

A new tenant in every turn [held the virtual time still](bugs/bug-NEW3380-new-tenants-starve-busy-ones.md).

| option | verdict |
| --- | --- |
| Let every tenant into the turn, however far ahead it is, as the trial did | Not taken. A turn is planned by bulk and cut off by time, so a tenant with slow plans could push a light one out of every turn. |
| Move the virtual time on to whoever is next | By itself it failed `FairnessTest`: a light tenant waited 170 ms behind three floods, where the limit is 150. |
| **The same, and size a turn by each tenant's last plan, and start newcomers just before whoever is next** | Chosen. Little is put back, so the fair order decides who waits. |

Planning also stopped after 5 ms, however long the leader's other work took. It now gets as long as that work, up to 50 ms.

### Sums on demand

Only the waiting line asks what runs on a resource, and only of a few resources. A query is now listed under its resources, and summed when somebody asks about one.
A new leader takes up 10,000 running queries at once, and 25,000 a second after that. Until it is done its forecasts are too low, which breaks no promise.
Building a leader with 150,000 leases fell from 3.6 s, in the earlier trials, to 85 ms.

"Forget running queries while nobody waits" went further, and was reverted. One refusal that is held for news wakes it, so in the stand-in it never slept.

### Planner threads

Only crowds of 32 were drafted, and the leader joined in a moment later. Now it hands every query over once planning takes a tenth of its thread, and serves other requests until the drafts are done.
Below that it plans by itself, so a quiet cell waits for no other thread. A draft that falls goes into the next round, twice at most.
The planner threads also work out how much must stay free for a draft to stand, so the leader compares two arrays.
`replay` never hands over. The simulation does in some seeds, with rounds of a seeded length, so both still repeat exactly.

In `leader.LeaderRounds` the leader's thread took 11.3, 13.0 and 13.3 µs for a decision before, and 7.7, 8.8 and 11.9 after. The rates were 77, 66 and 63 thousand a second, against 80, 71 and 55.
The builds ran in turn, and the later one had the new prices too.

`bench contested` could not be judged on four busy cores: both builds were cold, and got some 429s. In turn, the old one made 3,158, 4,334 and 2,791 a second, and the new one 4,077, 4,805 and 3,409.
The new one admitted 2 to 4 points less of that closed loop.

On a machine of 32 cores that ran nothing else, 4964fb3b and 4baed103, which has all of [the work on 300 sites](where-the-time-goes.md), then ran in turn:

| | old | new |
| --- | --- | --- |
| `bench contested`, decisions a second | 37,650; 53,100; 47,450 | 12,604, invalid; 51,350; 57,950 |
| the leader's thread, µs for each | 23.1; 17.1; 19.3 | 27.3; 14.7; 12.8 |
| bytes written for each, by a replica | 4,458; 4,131; 4,140 | 8,626; 5,096; 4,864 |
| `bench lan`, median and p99 in ms | 26, 116; 16, 86; 11, 51 | 138, 542; 12, 45; 13, 52 |
| seconds for which the host held its cores back | 424; 18; 37 | 551; 13; 2 |

So one cell's rate is no different, within this spread, and the leader's thread is no longer full. **On the starved host the new build did far worse than the old,** and 462 of its operations did not get 200.
That may be the host alone, or a leader that now waits for planners which have no core. It was not repeated. The fifth more of written bytes was [traced later](applying.md#the-fifth-more-of-written-bytes).

### The beat

On real machines a leader's thread waited for a core a third of the time, and Raft took over 400 ms a second at 2,000 decisions a second. Both go by the number of turns and commits.

| option | verdict |
| --- | --- |
| Turns always 4 ms apart | Not built. A query passes about three turns, so a wait on a LAN would more than double. |
| A beat in proportion to the measured time to secure a booking | Not built. Load lengthens that time, and the beat would then lengthen it further. |
| **A tenth of the quickest round trip that the bookings' proofs have had, up to 4 ms, from two bookings a beat** | Chosen. It costs 8 ms at the median and 10 at the p99. |

On real processes, one cell with an emulated WAN decided 945 a second and passed its audit. Its four cores were overloaded, so that run shows no gain.

At first a round took only 5 ms worth of queries, and lasted two beats if it missed one. That capped a cell at about 23,000 a second, with a third of its thread idle, so five cells failed at 400,000.

### A dead site

After the busiest leader's site is lost, a quarter of that cell's queries are `unreachable`. Each was planned twice, stood in the lines, and was planned again at each nap, mostly on the leader's thread.
Now a query that does not wait for room waits only for an echo, and its draft stands unless something has come back meanwhile.

| | before | after |
| --- | --- | --- |
| the new leader's planning, ms a second | 158 | 2 |
| its whole thread | 738 | 394 |
| waits are normal, s after the loss, with an election of 1.5 s | 6.5 | 4.5 |

The second run also took up running queries at a quarter of the pace. Most of what is left is by design: a leader that has had a queue doubts a silence for 2 s, and holds those refusals.

## Wrong guesses

- **That lost races for loans needed a cure in the pipeline.** They were three quarters of the slowest hundredth. A steep price on the last of a resource ended them.
- **That one cell in 24 was overloaded.** A collection inside a turn put the modelled planners' end off by seconds. A cell's p99 also left out the queries that were still open, which hid it.

## Everything together

This is the code with all of the work on the leader, route search, loans, probes and renewals. The busiest cell gets 6.4% of the queries.

| the busiest leader's thread, ms a second | before, to keep up with 100,000 | 100,000 | 200,000 |
| --- | --- | --- | --- |
| taking requests | 35 | 32 | 58 |
| planning | 524 | 0 | 0 |
| booking | 158 | 86 | 135 |
| proposing | 11 | 9 | 17 |
| applying | 209 | 44 | 76 |
| renewals and completions | 17 | 5 | 8 |
| loans | 286 | 37 | 46 |
| gossip | 216 | 29 | 30 |
| probes and ticks | 54 | 42 | 47 |
| **all** | **1,508** | **283** | **416** |
| the quietest leader's | 941 | 200 | 205 |
| planner threads | 973 | 348 | 598 |
| the ledger's thread | 150 | 118 | 215 |
| worst cell's p99, ms | | 250 | 254 |

At 400,000 a second, with 9 million leases, the busiest thread took 671 ms and the worst p99 was 262 ms. No higher rate was tried.

At 100,000, refused value fell from 7.1% to 5.6%, but **the bill rose by 15%**. That is against the build with only the first table's changes, since the unchanged one could not keep up.
The rise came with the shared routes and the price on a resource's last hundredth. The window is only 3 s, after 2 s of traffic, so the prices have not settled.

## What stands in the way

Taking a request and booking it cost 118 ms a second at 100,000, or 18 µs a decision, where the aim was 60 ms. The profile is flat, and most samples look like first reads of memory: a query has about ten claims,
and each touches a resource's state, its watch for probes, its price and its list of running queries. No counter of cache misses was read. The next step would keep those by index in shared arrays, in place of four objects.

The ledger still looks each claim up by name, which is a fifth of its thread. The log holds names, so that needs a new record.
