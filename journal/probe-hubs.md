# Hubs: one crossing of a link for all cells

## The problem

[At 300 sites on real machines](where-the-time-goes.md), a query that stayed in its zone spent 50 to 100 ms securing, for a probe that needs 3. Yet probes kept the 180 lone agents 38% busy.
A quicker pace would have cost more packets, and a slower one more waiting.

## How it was measured

```sh
testing/benchmarks/stand-in slow=0 gap_ms=1 settle=1 seconds=2   # add hop_ms=1.5 for the real machines' delay within a cell
```

It runs on virtual time, and counts messages, not packets or CPU. Each row is one run, of 1.5 or 2 s at 100,000 decisions a second. The old code ran twice, and differed by 1% in messages and 0.2 ms in waits.
About 17 ms of every wait there are the beat, planning and the commit. The section on real machines says what it missed.

## What queries need

64% of admissions stay in their own cell, and use 4 links. 32% reach another zone, and use 19 links in 8 cells. So nine tenths of a leader's crossings were in other cells, whose own leaders crossed the same links.
The p99 belongs to the 7.6% that use a link between two other zones, whose proof takes 185 ms at best.

I worked out from the recorded placements the fewest crossings that any schedule needs, if each proof leaves as late as its query can bear. A query could bear half its round trip and a fixed time more, up to 195 ms in all.

| the fixed time, ms | each leader by itself, thousands a second | shared by all |
| --- | --- | --- |
| 10 | 184 | 78 |
| 15 | 166 | 61 |
| 20 | 155 | 50 |

Rounds 50 ms apart need 155 too. So a cleverer pace can shorten waits, but only sharing also saves messages.

## Options

| option | verdict |
| --- | --- |
| Trees in place of chains | Not built. Each link still takes a message, and each leaf an echo, unless agents keep state to gather them. |
| A pace and a tour length for each distance, with no sharing | Not built, for the table above. |
| Agents hold probes so that they share frames | Not built. A link carried 150 messages a second, so halving the frames needs about 12 ms at every stop. |
| The owner's leader probes for the others | Not built. A far query would depend on 8 leaders, and each stops for its collector for 55 ms nearly once a second. |
| **An agent in each cell probes for all leaders** | Chosen: `Hub`. |

A leader sends the hub a survey of what it needs there. The hub's own leader does so every 16 ms, which begins a round, and others every 24 ms. Theirs wait up to 21 ms for a round.
A round is cut into trails of three links, at first five, and since feature level 6 into [fans](fans.md). It answers only the surveys that came before it began, so every proof is still later than the query.

- The hub is at a replica's site. By my count it handles about 3,000 messages a second, which would fill most of a lone agent's one core.
- A hub answers each survey once it is complete, and tells the others what it has after 20 ms, at first 40, so that one dead link does not lose the round for every cell.
- What a hub fails to prove is probed straight, and kept from hubs for 0.5 s, then 2, 8, 32 and 64. Doubling was too slow: with a hub that heard nobody, 11% of queries still waited over 200 ms in the first 10 s.
- Links between zones have no hub. The farthest of them have a lane of their own, every 12 ms, and the others go every 44.

## Results with agents that never stall

These have trails of five links, and a hub that waits for its whole round.

| | median, ms | p99, ms | own cell: mean wait beyond its proof | from leaders, thousands a second | between agents | echoes to leaders | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 65 | 246 | 53 | 32 | 220 | 53 | 305 |
| hubs, and no lane for the farthest links | 31 | 239 | | 37 | 135 | 43 | 215 |
| **hubs and that lane** | **31** | **212** | 26 | 40 | 138 | 49 | 227 |
| before, with `hop_ms=1.5` | 77 | 246 | 62 | 34 | 217 | 58 | 309 |
| after, with `hop_ms=1.5` | 39 | 213 | 30 | 40 | 140 | 50 | 229 |

Refused value and the bill stayed within their spread: 6.0 to 6.3%, and 0.0241 to 0.0249. **The leader's thread pays more for probes,** 34 to 41 ms a second against 28 to 30, on a busy machine. It sends a quarter more bytes, since sites get more reports.

| own pause, others', farthest, rest; links in a trail | median | p99 | all messages |
| --- | --- | --- | --- |
| 15, 25, 8, 30; 5 | 31 | 211 | 227 |
| 15, 25, 12, 45; 5 | 31 | 213 | 217 |
| 20, 30, 12, 45; 5 | 34 | 217 | 190 |
| 15, 25, 12, 45; 8 | 34 | 213 | 210 |

Hubs begin once queries wait for 200 different sites and links within 50 ms. At first that was 300, which a rehearsal on real machines with 52 sites never reached. In the stand-in of that estate, with `hop_ms=1.5`:

| decisions a second | median without and with hubs, ms | thousands of messages a second |
| --- | --- | --- |
| 16,000 | 38, 39 | 47, 24 |
| 4,000 | 27, 38 | 47, 18 |

So a lightly loaded estate of middling size can wait 11 ms longer with them. The runs with hubs had a threshold of 100. 200 was chosen between the two, and not measured.

## On real machines the first version gained little

d35d3b1f ran once on the 324 machines, at 70,000 decisions a second with a site lost, as run C had. Each leader asked hubs about 850 times a second.

| | run C | with hubs |
| --- | --- | --- |
| queries that spent under 100 ms at the leader | 29% | 48% |
| mean time securing, ms | 120 | 121 |
| securing, of those that spent 200 to 300 ms there | 189 | 216 |
| the median cell's p99 at the client, ms | 392 | 491 |
| time stolen from the followers' machines, where the hubs are | 8% | 20% |

So near queries were quicker, and **far ones slower.** The lone agents' CPU was not sampled. The hosts were much busier, and the build had other changes, so the runs do not say how much of that is the hubs'.

My wrong guess was that agents answer at once. A far query needs about eight hubs' rounds, and a round waited for its slowest agent. With `stolen=0.2 hop_ms=2`, the stand-in now stops agents for 8 or 60 ms at a time. Those lengths are my guess.

| | median, ms | p99, ms | own cell: mean wait beyond its proof | thousands of messages a second |
| --- | --- | --- | --- | --- |
| no hubs, with `stolen=0.08` | 94 | 260 | 77 | 310 |
| no hubs | 109 | 280 | 90 | 312 |
| the first version | 67 | 277 | 57 | 258 |
| hubs on lone agents | 65 | 272 | 54 | 258 |
| no hubs in other zones | 66 | 263 | 56 | 370 |
| trails of three, and 20 ms of patience | 55 | 269 | 48 | 283 |
| trails of two, and the same | 52 | 263 | 46 | 303 |
| **trails of three, and each survey answered once it is complete** | **55** | **261** | 48 | 278 |
| that, on lone agents | 54 | 259 | 46 | 274 |

The chosen row gives up most of the saving in messages for the wait: 11% fewer than without hubs. With no stalls it has 31 and 212 ms, and 241,000 messages, which is 21% fewer. Hubs stay beside replicas, since the stand-in does not charge a hub for its own work.

## What makes the slowest 1%

With agents that never stall, of its 212 ms, 185 are the triangle, about 17 the beat, planning and the commit, and 10 the pace of probes, which was 44. Loans are 15% of these queries, and add 3 ms.
Pins add nothing to it: with `long_leases=1` the p99 is still 212. But they double the gossip, and the p99 of queries that stay in their own cell goes from 36 to 192 ms.

## Checks

`HubsProbeAfresh` holds each finding against what the network carried since the survey left. 240 seeds from 14,000,100 passed, with 39,260 echoes of hubs.
33 real processes ran with the threshold lowered to 4, and passed the audit. When a hub's agent was killed, the site's second agent took over, and no query was `unreachable`.
The first of those runs was cold and overloaded, on four cores, and had one `unreachable` with no fault. I did not trace it.

## What stands in the way

- On machines that stall, a query waits for the slowest of the agents that it needs, about 20 for a far one. Stalls add about 50 ms to the p99.
- A link is crossed once a round, so the wait and the messages still trade against each other: 1,488 links every 16 ms are 93,000 a second.
- The links between zones take about half of the leaders' messages. A hub in the leader's own zone could share those too, but its rounds would last 185 ms, and add its patience to the p99.
- Cells whose sites are over 5 ms apart, one way, or that have over 32 sites, have no hub, and gain nothing.
- A `replay` that runs its cells side by side gives each its own agents, so it shows a hub's waits and not its sharing.
