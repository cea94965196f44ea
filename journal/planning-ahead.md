# Planning ahead of the leader

## The problem

In c850545e the leader's one thread was 95% busy at 26,000 to 28,000 decisions a second under `bench contested`, and no hardware was. It spent 34 to 37 µs on each,
half of that on planning. Drafts were made only for queries that together needed 0.5% of the estate, so every large query was planned alone. The leader also did nothing else while its helpers drafted.
What must be serial is about 0.6 µs: look up the ID, check, book and append.

The aims were four times that rate, three times by single requests and through the Java client, 70 µs of all nodes' CPU for a decision, and a median wait of 2 ms on a LAN. **All were missed.**

## The design

A turn of 32 or more queries is drafted against a `FrozenRoom` while the leader takes its next inputs. The prices are not copied: what they would learn meanwhile is queued.
The next turn helps with the drafts that are left, and books them. So no thread calls back into the leader, and a replay, which drafts at that later moment, gets the same plans.
A refusal from the copy was true after its query arrived. A refusal that would make its query wait is planned again, since the release that should wake it may have passed.

| option for a draft whose room has changed | verdict |
| --- | --- |
| Plan it again, as before, once 1% of one of its resources has been booked | One query often takes that much of a link, so large queries would stay serial. |
| Let it stand until its price has risen by 5% of its value, as in a727598 | Not taken. It replaced the 1% rule, and its test. |
| Draft again against the room that the earlier drafts predict | Not built. It would at least double the planning. |
| **It falls by the 1% rule, and is priced again** | Chosen. Bookings make no other placement cheaper, so the rise in its own price bounds what a new plan could save. It is booked at its new cost if that is within its threshold, and has risen by at most 1% of its value. |

An estate with guarantees, an idle one and the baseline policies cannot be priced again this way. They still draft only small queries, so they gain less.

## The other changes

The shares are from profiles on four cores of a busy machine, before each change. **No change was timed by itself on a quiet machine.**

| change | what it removes |
| --- | --- |
| `Replies` delivers groups of answers on another thread | 9% of the leader's work other than planning |
| `RunningQueries` sums a query only when the waiting line asks | 14% of the leader's thread in `leader.LeaderRounds` |
| `RunTimes` times a sample beyond 2,000 starts a second | 10% of it |
| An entry's weight is noted when its query arrives | 4% of it |
| Deep queues in `Intake` are served by arrival during a short backlog | Nothing. In a727598 a faster leader admitted less of a closed loop without it, since half-decided batches held their room idle. |
| `RecordJson` writes answers | Jackson took 10% of an agent for that. |
| A sound batch is parsed in one pass | 3% of an agent |
| A local agent has the parallel collector | The serial one took 9% of an agent. |
| Packets are read with a deserializer that is looked up once | 11% of an agent, and 6% of the leader's process. c850545e listed `Envelope`'s subtypes by reflection for every message. |
| `PackedPackets`, from feature level 3 | Smile took another 19% of an agent, and 12% of the leader's process. |

## Results

A quiet virtual machine of 32 EPYC cores ran the two builds in turn, three times each, with five replicas, and every run passed the audit. The timed parts were only 2 or 3 s, after 17 s of traffic.
The new build was a draft of c6627bc0. It also had the history's segments and `PackedPackets`, so its gain includes theirs.

| `bench` | thousands a second: c850545e, new | medians' ratio | µs of CPU for each: c850545e, new |
| --- | --- | --- | --- |
| `contested` | 24.8 to 25.7, 46.0 to 47.8 | 1.9 | 402 to 442, 260 to 287 |
| `roomy` | 37.5 to 41.0, 54.5 to 63.8 | 1.4 | 371 to 401, 237 to 257 |
| `contested --via put` | 16.3 to 21.7, 22.3 to 29.5 | 1.1, which is within the noise | 927 to 1,232, 627 to 862 |
| `contested --via client` | 18.8 to 24.6, 33.1 to 36.5 | 1.5 | 773 to 850, 495 to 523 |

`contested` admitted 90 to 92%, against 72 to 73%. Through the Java client it admitted 91 to 97%, against 99 to 100%, probably since a faster closed loop holds more at once.
Under `contested` the leader's thread took 19 µs for each decision, and was 89% busy. The planners took 24 µs, the event loops 66, Ratis's own threads 64, and the compilers 35.

c6627bc0 itself was then timed in the same way, on another seed, for 4 or 5 s. The gains were smaller:

| `bench` | thousands a second: c850545e, new | medians' ratio | µs of CPU for each: c850545e, new |
| --- | --- | --- | --- |
| `contested` | 26.5 to 30.2, 47.1 to 50.7 | 1.7 | 401 to 482, 250 to 274 |
| `roomy` | 40.9 to 42.6, 59.1 to 65.8 | 1.5 | 350 to 372, 225 to 262 |
| `contested --via put` | 22.8 to 26.7, 25.2 to 28.1 | 1.1, which is within the noise | 698 to 767, 597 to 623 |
| `contested --via client` | 21.2 to 24.7, 28.7 to 30.4 | 1.2 | 797 to 927, 614 to 632 |

Through the Java client the p99 wait fell from 678 to 327 ms, but the median rose from 132 to 201 ms, and 97% were admitted against 99.6%.

Replays of 20 minutes, before and after, made the same totals on `day` and `storm`. With `day`'s arrivals bunched into a crowd every 5 s, which makes drafts,
the work admitted rose from 87.0% to 87.3%, and the bill by 1.5%. That is one seed.

## Wrong guesses, and what lost

- I expected 8 µs on the leader's thread, from `leader.LeaderRounds`, which gave 12.4 to 15.6 µs before the last three cuts above. It runs on four cores, with no network.
- The JVM's full inlining gave 48,700 a second against 48,800, in one run each.
- Twice as many open queries gave the same rate, so the closed loop does not limit it.
- A token bucket let probes and commits run 10 ms ahead of their pace, so that nothing would wait to gather at a modest rate (76b1a981). `bench lan` had a median of 7.8 ms with it, in one run with no control beside it.
  It was removed. It also moved the simulation's timing, and showed that only one seed in 200 catches the planted bug of forgotten bills.
- The first packed messages put more fields straight after a query, whose optional tags then swallowed them. `PackedPacketsTest` fills every field by reflection.

## Where the bottleneck is now

1. **The rate: still the leader's thread.** Its profile is flat. Most samples are first reads of a query, a plan or an outcome that another core wrote, and look-ups of one ID in five tables.
   Next: check a request's sites and home on its event loop, keep one entry for an ID, and hand the leader arrays in place of object graphs.
2. **The CPU: the followers' Ratis threads, which include applying, and the event loops.** Each op of a batch is still a call of its own, with its own header, slots and locks. Batches are not forwarded whole.
3. **Single requests: the event loops.** They took 330 of 560 µs, and the leader's thread was two thirds busy. Each request crosses from a client's loop to a node's loop and back, with a system call at each step.
   Removing that crossing [gained little](hand-offs.md).
4. **The wait on a LAN: the commit.** With one query open, a decision took 5.6 ms and its release, which needs no probe, about 3.9 ms. Ratis's and gRPC's threads spent over 6 ms of CPU on each commit, on five replicas that were still compiling.
   So 2 ms needs a cheaper commit, and not less gathering.

The planner itself is unchanged, at about 24 µs. a727598 has bounds that made it 3 to 35% cheaper.
