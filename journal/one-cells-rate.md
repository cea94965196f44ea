# What limits one cell's rate

## The problem

The aims were 150,000 decisions a second under `bench contested`, and 60,000 by single requests. **Both were missed, by a factor of three.**
After [the lean leader](lean-leader.md) no thread was full, so it was not known what set the rate.

All figures from a cluster are of five replicas on a virtual machine of 32 EPYC cores that ran nothing else. Its hosts differed, and some held its cores back, so compare only within a table.

## Where a batch waits

This build already had `Screening`, which is described below. At 44,000 a second, a batch of 500 waited 146 ms. At the leader its queries spent 102 ms in the queue for planning, 3 on probes and 15 on their commit.

| threads | µs for a decision and its release | the busiest one, % of a core |
| --- | --- | --- |
| the leader's own | 14 | 62 |
| its planners | 23 | 15 |
| its Ratis threads, with applying; its proposer | 21; 8 | 57; 34 |
| four followers' Ratis threads, with applying | 63 | 60 |
| event loops: the leader's; the 16 called nodes' | 19; 48 | 22; 8 |
| the load | 16 | |

The leader stood idle for 36% of its time, always with a queue, and always waiting for a round of drafts. A round of 170 queries held 0.8 ms of work for each of five planners, and took about twice that.

## The planners' barrier

Each row is 3 s on one warm cluster, whose leader read its variant from a file. The two halves had different hosts, and rates within about 3,000 cannot be ranked. The variants were not kept.

| variant | thousands a second | leader busy, % | drafts that fell, % | planners' µs |
| --- | --- | --- | --- | --- |
| book a round once all of it is drafted, twice | 44.0, 46.8 | 62, 63 | 6 to 8 | 22 to 23 |
| draft the next round while booking this one | 46.2 | 76 | 23 | 30 |
| the same, in rounds of half the size | 44.7 | 60 | 2 | 21 |
| seven planners for five | 47.5 | 65 | 7 | 25 |
| touch a group's objects first, so that cache misses overlap | 46.0 | 62 | 4 | 23 |
| 16,000 open queries for 8,000 | 34.0 | 60 | 26 | 56 |
| | | | | |
| book a round once all of it is drafted | 48.0 | 76 | 11 | 30 |
| **book drafts as they end, in the same order** | **51.3** | 79 | 15 | 30 |
| that, and planners spin between rounds: five; three | 53.2; 52.3 and 49.7 | 86; 83 | 17; 16 and 12 | 76; 47 |
| that, and the leader spins | 52.5 | 98 | 13 | 32 |
| that, and rounds of twice the size | 52.3 | 87 | 23 | 39 |
| that, and three planners | 50.2 | 78 | 9 | 24 |

Booking drafts as they end was kept, since it alone makes no draft older and burns no core. Its 7% is hardly more than the noise.

## The other changes

| change | by itself | how |
| --- | --- | --- |
| `Screening`: the thread that decodes a request checks its sites and home, and sums its inputs. The leader also stopped comparing a query with the ledger's copy. | the leader's thread from 10.9 to 12.9 µs to 8.3 to 10.0 | `leader.LeaderRounds` on four busy cores: four spells of the old build, eight of the new |
| A frame holds a batch's address and commit once. | a completion from 126 to 25 bytes, and from 0.58 to 0.2 or 0.3 µs at both ends | a hot loop, twice each |
| `PlainJson` reads queries and batches. | 3.4 to 3.9 µs to 1.9 to 2.2 for a query | `wire.JsonComparison`, three runs |
| `EventJson` prints the history. | 4.9 to 7.0 µs to 2.5 to 3.4 for an admission | the same |

`PlainJson` gives up at anything unusual, and Jackson then decides, so no check or message is written twice. The list of a query's fields is, and the tests fill every field by reflection.

## Together

ad990d40 ran in turn with a build that had these changes, and the same day's work on commits and on applying. Each run timed 3 s, after 16 s of traffic, or 8 more for single requests.
**The host held the cores back for 103 to 241 s in each run,** and the compilers were still at work. The new build's batches passed the audit, and the rest were not audited.

| | before | after |
| --- | --- | --- |
| batches, thousands a second | 26.3, 35.8, 37.7 | 42.0, 46.5, 43.2 |
| µs of all nodes; of the event loops; of the leader's thread | 337 to 455; 77 to 92; 19 to 21 | 255 to 288; 62 to 69; 15 to 17 |
| single requests, thousands a second | 13.7, 16.7, 16.5 | 16.1, 21.2, 17.0 |
| µs of all nodes; of the event loops | 847 to 968; 436 to 475 | 666 to 805; 377 to 437 |

## A starved host

One earlier run gave 12,600 a second against 4964fb3b's 37,650. It did not repeat. On four cores, beside four busy loops, with three replicas and no optimizing compiler, 4964fb3b made 2,830 and 2,560, and this build 2,924 and 2,629.
Both answered thousands of submits with 429, and none with any other error. On the starved host above, the new build won every pair.

## The other calls

One Python connection called an agent of a cell on four busy cores. These are medians, from before `EventJson`.

| call | small | large |
| --- | --- | --- |
| submit; quote | 11; 2 ms | with 256 inputs, 13; 2 ms |
| read, renew or complete | 4 to 6 ms | the same with 256 inputs; in a batch of 5,000, 13 to 14 µs each |
| read an ID that has ended | 4 ms | in a batch, 37 µs each |
| a page of events | 8 ms | 21 to 24 µs an event, three quarters of the reader's time in Jackson |
| the usage report | 143 ms | |
| Python's `submit`; `reserve` | 1.0; 3.7 ms of CPU | `reserve` with 256 inputs, 7.4 ms |

The history was the worst: at that cost, its one reading thread serves about half the events that a cell writes at 45,000 decisions a second. `EventJson` halves the printing, but that was not timed again on a cell.
The usage report looks up, at each call, the admission of every release since its last block. That is unchanged.

## Wrong guesses

- That a few slow plans made the rounds long. In 78,000 drafts the median took 10 µs and the p99.9 106.
- That waking the planners did. The first began after 0.2 ms and the last after 0.55, but spinning removed that and gained 4% at most.
- That removing the barrier would give 75,000 a second. On the second host the leader was already 76% busy, and even one that never slept made only 52,500.

## What stands in the way

1. **The leader's thread, at 14 to 16 µs,** allows about 70,000 a second with no idle time, and 150,000 needs under 7. Its profile is flat: taking requests 28%, booking 19%, results 19%, its own plans 8%, turns 7%, learning prices 6%.
   Looking the ID up was half of the first, and could be done for a whole turn at once. The rest needs claims and IDs in shared arrays.
2. **The load itself.** A query that stands in the queue holds no room, and one that is admitted does. So a faster cell is fuller, more drafts fall, and plans cost more: with twice as many open, 52% were admitted and the rate fell by a quarter.
3. **Applying** keeps one thread of each replica 40 to 47% busy at 45,000 a second, and so ends near 100,000.
4. **Single requests are set by their waits.** 1,024 are open, so 60,000 a second needs a decision and its release within 17 ms, and the two commits alone take about 25.
   They would also need over 32 cores. About half of the event loops' 400 µs is system calls and wake-ups, which [fewer hand-offs hardly changed](hand-offs.md).
5. **Each op of a batch is still a call of its own** at the node that takes it. One call for a batch could save at most the 22% of that node's loops that routing takes, and would need a second form of the throttle, the passes and the hang-ups. It was not built.
   Nor was printing from the packed form: decoding a placement is 3% of those loops.
