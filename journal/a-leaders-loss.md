# A leader's loss at 70% of the peak

## The question for real machines

At 300 sites, waits were normal only 12 to 18 s after a busy leader's site was lost, and the election needs 1.1 s. On one machine the same loss costs 3 s, so the rest comes of something that only real machines have: TLS, far zones, or cold code on six cores.
Where do those seconds go, at the client, the agents and the successor, for a loss and for a hand-over?

Three cells of the 300-site estate, one in each zone, are the fewest that have its far queries. Each cell loses its leader in turn, so one run gives three losses. The same machines rehearse the run at full size.

## Method

There were 41 virtual machines, laid out [as at full size](where-the-time-goes.md#method): 15 of six cores with a replica and an agent, 23 of one core, and three loads. The cells got 3,800, 5,300 and 1,900 plain queries a second.
A loss is SIGSTOP to the leader and its site's agent, so it is silent. A hand-over is SIGTERM to the leader. Each node's metrics and threads were read every second.
Waits count as normal from the first of two whole seconds with a p99 under 600 ms. **Each row is one run,** and the machines' speeds differed by up to two times, also from minute to minute.

## What happened

| seconds until waits are normal, in the three cells | loss | hand-over |
| --- | --- | --- |
| b067fadb | 5, 6, 4 | |
| with the client's spacing and the throttle's allowance | 12 on a slow machine; the other two were not fetched | |
| the same, and no speculation in the compiler | 11 on that machine, 8, 4 | |
| inherited queries wait | 4, 8, 5 | 4, 5, 4, with 3,355 wrong refusals |
| gossip shows who leads | | about 2 each, with none. The load had begun late, so these cells held fewer leases. |
| **the look for struck leases is spread out** | **4, 5, 4** | |

So at 38 sites the changes together gain about a second. The runs are too few and too uneven to give each change's gain in seconds. The sections below say what each did to the thing that it aimed at.
The slow machine's 11 and 12 s have the shape of the runs at full size. There the cell's traffic was about 85% of what the machine could do, and not 70%. **[At full size](where-the-time-goes.md#a-leaders-loss) the target is still missed by far.**

The election starts 1.1 s after a loss, and the winner leads 0.3 to 0.5 s later. What came next had five causes.

### 1. A new leader unpacked every lease, more than once

A group's answer names the members that need something which is down. To find them, the leader had the ledger list each group's members with their decisions: once because a new leader has no terms yet, again when the lost site fell silent, and again for each of its links.
Live decisions are packed, so each listing made about thirty objects for each lease, on the thread that applies the log. They lived long enough to be copied.

| in the first 5 s after a loss at 300 sites, three successors | samples of 10 ms |
| --- | --- |
| the applying thread: unpacking; all | 215; 332 |
| the leader's thread: looking at placements; all | 97; 499 |
| the collector, whose pauses reached 306 ms | 728 |

Rounds that timed out meanwhile were sent again, and listed again. One of those three cells had not recovered after 17 s.

Now a listing holds only IDs and the packed bytes. Terms are checked by ID, at once. Placements are unpacked 1,000 in a sweep, and a lost site's links call for no second look.
At 38 sites the applying threads of two successors then took 54 samples in 3 s, against 227, and the collector 93 against 350. Those profiles had samples 10 and 4 ms apart, so compare them with the compilers', which were 620 and 1,160.

**It costs** a later `down` in a large cell: a second for each 10,000 leases. That is [NEW5462](bugs/bug-NEW5462-a-round-leaves-members-out-of-down.md).
A mask of sites on each lease would spare about two thirds of the unpacking. It was not built.

### 2. Slow queries held all of a client's connections

A batch keeps its connection until its slowest query is decided. A quarter of a cell's queries need the lost site, and take 1.5 s to be refused, so nearly every batch took that long.
The client spread its flights out once 80 were open. But with TLS it had only 16 connections, so that rule never applied, and nothing else could leave.

`Spacing` now goes by the share of connections in use and the age of the flights. Past the first 32, a process adds ten connections a second to a node, so a stall still makes no storm of handshakes.
In `BatchingTest`, with TLS and half of the queries taking 3 s, the others now wait under 250 ms.

| option | verdict |
| --- | --- |
| HTTP/2 | Not built. Every limit at the front counts connections, and browsers and curl would take it up too. |
| Answer a batch early, with 202 | Not built. The Java client reads results as they come, so it waited for connections and not for answers. [MA28](bugs/bug-MA28-one-query-for-a-dead-site-holds.md) stays open for other callers. |
| Space all lanes of a pace together | Built first. A dead cell's lane then slowed the sound ones, and a test caught it. |
| A gap that grows as free connections run out | Built first. It covers any stall, but with gaps of a second. |

### 3. The throttle took an election for an overload

A node may keep a second of the cell's answers open. In an election there are none, so it refused queries and completions, and their callers stayed away for a second, just when the new leader could have served them.
A node whose cell was calm and then falls silent now keeps three seconds of its usual traffic, for five seconds. In `LostSiteThroughThrottlesTest`, no query gets 429 for an outage of 1.7 s, where about 3,300 did.
At 3,800 a second on real machines, 429s fell from 4,800 in all to under 20 in any second. At 5,300 some 2,300 remain, most of them from the leader.

### 4. Other cells went on talking to a leader that had stopped

A stopping replica takes messages for 2 s more, and drops them. Its successor heard no other cell, took them for silent, and refused 1,100 to 2,300 queries as `unreachable`. That is [NEW5271](bugs/bug-NEW5271-hand-over-silences-other-cells.md).

### 5. A new leader summed up its inherited queries during the backlog

That took 8% of its thread. All but the first 10,000 now wait for 4 s.

## Wrong guesses

- **That cold code was most of it.** In a successor's first 5 s, 69% of the leader's samples were already in optimized code. The compilers do take 1.1 to 1.6 cores for 5 s or more, which hurts on a full machine.
- **That the compiler's speculation was the cause of that.** `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` left the compilers' time as it was: 11.4 s against 11.7 on the same machine. About 200 methods are thrown away, and 1,400 go through the quick compiler, a fifth of them Ratis's.
- **That the load generator was innocent.** With its young generation fixed at 6 GB it paused for 500 ms every 25 s, which is 2% of the time, and so set the p99 of busy cells. With ZGC it used over four cores under a backlog, and was the limit in the fourth row's 8 s.

## What stands in the way

- A query that needs the lost site cannot be refused before the election, 0.5 s of silence and 1 s of grace have passed. That is 3.1 s, and so the fourth second is the first that can be normal.
- The compilers, the collector and the agent on the successor's machine leave its leader waiting for a core nearly as long as it runs.
- The leader still copies every lease as it opens, which takes about 0.1 s for 100,000.
