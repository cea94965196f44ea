# Where the time goes at 300 sites

## The question for real machines

The stand-in leaves out Raft, HTTP, TLS, collectors and compilers, and [the last run](three-hundred-sites.md) on real machines did not measure the phases of a wait.
With all of those in, at 100,000 decisions a second: where does a query's wait go, what do the machines do meanwhile, and why are the last ones last?
One machine cannot say, since the estate has 420 processes and keeps over 300 cores busy.

A later run asks: with hubs for probes, wires under Raft, packed leases and a lead that leaves a starved machine, does every cell hold its p99, also through the loss of a busy leader's site?
Each of those rests on what a packet, a wake-up or a stolen core costs on real machines, which one machine does not show.

The last run asks two things that the stand-in did not show. Which refusals are `unreachable` while nothing is down? And how long does the loss of a leader's site now take, since queries for a silent site are no longer planned again?

With [the mix](the-mix.md), three more. At what rate does the estate still decide every query, and what gives way first beyond it? Do the cures that [three cells showed](a-leaders-loss.md) for a leader's loss hold when 23 other cells borrow from the lost one? And do all four promises hold through that loss?
Three cells cannot say: loans, probes and claims on spare all grow with the number of cells and sites.

## With the mix, and after the work on it

Each column is **one run,** by the [same method](#method), but with six cores for each load. I, J and K shared machines, on fresh processes. So did L and M, whose hosts were quieter.
I, J and K are of a087a493, merged with the other work of that hour. The load had G1, but in J it had ZGC. L is of 3c607b5f, and M of 3eb2681b: neither has the spread-out look for struck leases, nor the new option of the collector.

| | G: before | I: plain | J: the mix | M: the mix | the limit |
| --- | --- | --- | --- | --- | --- |
| offered a second, without replacements | 100,000 | 100,000 | 20,000 | 40,000 | |
| **decided a second** | 100,004 | **99,678** | **20,720** | 34,193 | all |
| queries with no decision; leases lost; violations | 0; 0; 0 | 0; 0; 0 | 1; 0; 0 | 244,103; 0; 0 | |
| typical wait, ms: the median cell, 90% of cells, the last | 98; 142; 273 | 95; 201; 510 | 332; 585; 750 | 1,276; 9,511; 11,682 | 12 |
| slowest 1%, ms: the same | 365; 744; 2,597 | 438; 647; 7,733 | 1,726; 5,784; 9,298 | 15,708; 27,623; 35,488 | 194 |
| cells with a p99 under 500 ms | 18 | **19** | **0** | 0 | 24 |
| the load's own lateness: the median cell's p99, ms | about 150 | 61 | 7 | | |
| % stolen from leaders' and followers' machines | 6, 7 | 8, 15 | 9, 16 | 2, 5 | |

**Every target at full size is missed.** Plain traffic is no quicker than before, on hosts that stole twice as much from the followers. The mix was not tried at full size before this work, since one cell then decided about one query a second.

### Plain

| I, at the leader, up to s | % of decisions | planning, ms | securing, ms | committing, ms |
| --- | --- | --- | --- | --- |
| 0.025 | 4.40 | 4 | 9 | 8 |
| 0.05 | 29.86 | 6 | 21 | 10 |
| 0.1 | 20.60 | 12 | 39 | 18 |
| 0.15 | 6.91 | 21 | 74 | 29 |
| 0.2 | 6.90 | 18 | 137 | 23 |
| 0.3 | 22.84 | 15 | 202 | 20 |
| 0.4 | 4.37 | 52 | 236 | 51 |
| 0.5 | 1.78 | 113 | 240 | 93 |
| 1.0 | 2.05 | 234 | 274 | 146 |
| 2.5 | 0.29 | 719 | 305 | 256 |

| % of a machine, mean: I, and then J | computing | kernel and network | stolen | idle | busiest's idle |
| --- | --- | --- | --- | --- | --- |
| leaders | 32, 35 | 22, 26 | 8, 9 | 37, 30 | 17, 16 |
| followers | 17, 21 | 14, 19 | 15, 16 | 54, 43 | 15, 8 |
| lone agents | 13, 34 | 18, 35 | 7, 16 | 63, **16** | 12, **0** |
| loads | 21, 15 | 13, 13 | 10, 12 | 55, 60 | 22, 30 |

| ms of CPU a second: I, and then J | leaders | followers | lone agents |
| --- | --- | --- | --- |
| leader and planners | 671, 540 | | |
| collector | 133, 115 | 73, 34 | |
| HTTP and mesh | 504, 498 | 57, 58 | |
| Raft, applying and history | 576, 465 | 492, 387 | |
| the agent's process | 223, 570 | 553, 972 | 126, 315 |

No disk or link was near its limit.

**Why the last were last.** The two worst cells, at 7.7 and 2.4 s, had leads that moved off a machine short of CPU, one in the timed part and one as the load began. The next three, at 536 to 647 ms, had leaders whose machines were 23 to 30% idle.
7,647 queries were `unreachable`. Nearly all needed one site, whose agent of one core did not answer for a while in the warm-up.

**What stands in the way of 45 ms.** Two in five queries need another zone, so the median is one of the slowest near queries, and those meet a pause or a stolen core. A leader stops for 35 ms about every 1.3 s, and the load for 63 ms every 1.6 s.
[Fans](fans.md) did not show here: securing takes what it took in G. In L, at 70,000 a second on quieter hosts, the median cell had 54 ms and a p99 of 302, where H had 77 and 334. In K it had 85 and 451.

### With the mix

| J, at the leader, up to s | % of decisions | planning, ms | securing, ms | committing, ms |
| --- | --- | --- | --- | --- |
| 0.05 | 7.05 | 5 | 24 | 10 |
| 0.1 | 12.88 | 8 | 50 | 15 |
| 0.2 | 14.50 | 15 | 107 | 24 |
| 0.3 | 12.07 | 20 | 199 | 30 |
| 0.5 | 21.21 | 26 | 332 | 38 |
| 1.0 | 25.14 | 47 | 592 | 53 |
| 2.5 | 6.42 | 174 | 1,032 | 86 |
| 10.0 | 0.72 | 1,557 | 1,564 | 144 |

Queries wait for probes, and probes for agents. **The lone agents are full at a fifth of the target,** and hardly less so than at two fifths, so most of their cost is for each message and not for each query.
Every node that holders call sends claims to every site. That is [NEW5274](bugs/bug-NEW5274-claims-on-spare-swamp-small-agents.md). Neither [the stand-in](the-mix.md), which has no agents' work, nor three cells showed it.

Behind that stands the leader's machine. On three cells, 9,000 mixed queries a second gave p99s of 0.7 and 0.8 s in the cells that got 1,600 and 3,200. The one that got 4,500 fell behind, with its machine 17% idle. The target's busiest cell gets 6,400.

### A leader's loss

At 70,000 plain queries a second, the first sites of three busy cells were stopped in turn, 18 s apart, with SIGSTOP. The audits were given those outages, and found **all four promises kept** in all 24 cells. No lease was lost.

| seconds until the p99 is under 600 ms | H: before | L | K |
| --- | --- | --- | --- |
| the cell with 4,500 a second | 18 | 12 | **16** |
| 4,100 a second | | not within 17; 3,092 got no decision | **not within 17;** 31 got none |
| 4,000 a second | | 10 | 2, but that site did not lead |
| the successor's longest pause, ms, in the first row's cell | | 184 | 79 |
| its collector's CPU in 10 s, s | | 4.0 | 2.3 |
| stolen from its machine meanwhile, s | | 0.8 | 7.8 |

[Five causes](a-leaders-loss.md) were removed, and **the time is no shorter.** In K the successor led after 1.7 s, decided next to nothing until 3 s, and then about 5,800 a second against 4,400 that came in.
Its machine was 7% idle. The compilers took a core throughout, the host took most of another, and its thread waited for a core nearly as long as it ran. At that ratio, 3.5 s without decisions take 11 s to make up, whatever the throttles do.
So the target needs a successor that is warm, or a machine with room: at 38 sites, where a successor reaches 14,000 a second, the same loss takes 4 to 5 s.

## The runs before the mix

Both are of db2e5b9b, **once each,** by the [same method](#method), and H followed G on the same processes. Its speed paths are F's, so G against F shows how much one run differs from the next.

| | G | H: a busy leader's site lost | the limit |
| --- | --- | --- | --- |
| offered a second; **decided** | 100,000; **100,004** | 70,000; 69,992 | all |
| queries with no decision; leases lost; violations | 0; 0; 0 | 0; 0; 0 | |
| typical wait, ms: the median cell, 90% of cells, the last | 98; 142; 273 | 77; 118; 270 | 12 |
| slowest 1%, ms: the same | 365; 744; 2,597 | 334; 568; 13,156 | 194 |
| cells with a p99 under 500 ms | **18** | 21 | 24 |
| % stolen from leaders' and followers' machines | 6, 7 | not sampled | |
| from the loss to normal waits | | **18 s** | 1.1 s |

**Both targets are missed, and by more than in F and E.**

| G, at the leader, up to s | % of decisions | planning, ms | securing, ms | committing, ms |
| --- | --- | --- | --- | --- |
| 0.025 | 3.26 | 5 | 8 | 10 |
| 0.05 | 34.11 | 5 | 24 | 10 |
| 0.1 | 23.64 | 10 | 40 | 16 |
| 0.15 | 6.05 | 15 | 91 | 21 |
| 0.2 | 7.44 | 13 | 152 | 17 |
| 0.3 | 22.13 | 12 | 198 | 16 |
| 0.4 | 1.76 | 70 | 210 | 61 |
| 0.5 | 0.65 | 133 | 214 | 97 |
| 1.0 | 0.91 | 233 | 279 | 138 |
| 2.5 | 0.06 | 668 | 372 | 132 |

**Why the last were last in G.** The three worst cells, at 2,597, 2,064 and 744 ms, are the three whose lead moved in the timed part. Two left a machine that was short of CPU, and one was handed back. Each move took 0.3 to 0.7 s.
Of the next three, at 522 to 554 ms, one had moved in the warm-up. So a move costs a cell about 2 s of p99 in a run of 40 s. Whether those leaders would have done worse by staying is not known: without moves, B's worst cells had 10 to 20 s, on hosts that stole more.

**The loss in H,** as the cell's clients saw it, at 4,400 queries a second:

| s after the loss | |
| --- | --- |
| 1.1; 2.3 | An election begins. The winner leads. |
| 0 to 5 | Clients get next to no decision. |
| 5 to 9 | They get 400 to 2,100 a second. |
| 9 to 17 | They get 7,300 to 11,300 a second, which clears the backlog. |
| 18 | The p99 is near 600 ms, and 2 s later as before. |

So not planning a silent site's queries again did not help, or helped less than runs differ: the three losses took 14, 12 and 18 s. The replicas were not sampled in H, so the slow stretch from 5 to 9 s is not explained. [ready-to-lead.md](ready-to-lead.md) has the next thing to try.
`bench` again called that cell invalid, since it admitted only 74%. It refused 39,491 queries as `unreachable`.

G refused 45 of 7.5 million queries as `unreachable`, against F's 915. [NEW3806](bugs/bug-NEW3806-unreachable-with-nothing-down.md) has their messages.

## Hubs, wires and packed leases

Each column is **one run**, on machines of its own, but for E, which followed D on the same processes. The method and the limits are [below](#method).

| | B: c6afc84e | D: d35d3b1f | E: the same, a site lost | F: cbc40c61 | the limit |
| --- | --- | --- | --- | --- | --- |
| offered a second | 100,000 | 100,000 | 70,000 | 100,000 | |
| **decided a second** | 98,215 | 100,153 | 70,025 | **99,996** | all |
| queries with no decision; leases lost; violations | 0.17%; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | |
| typical wait, ms: the median cell, 90% of cells, the last | 203; 443; 2,000 | 172; 246; 364 | 151; 260; 320 | 90; 133; 213 | 12 |
| slowest 1%, ms: the same | 562; 10,600; 20,103 | 645; 1,090; 8,036 | 491; 778; 7,786 | 344; 424; 611 | 194 |
| cells with a p99 under 500 ms | 9 | 0 | 13 | **23** | 24 |
| % stolen from leaders' and followers' machines | 14, 9 | not sampled | 10, 20 | 4, 10 | |
| busy cores of the servers' 900 | 316 | not sampled | | 272 | 5 |
| from the loss to normal waits | 14 s, in C | | 12 s | not run | 1.1 s |

**The target is still missed,** by one cell and by the failover. F's median cell has a p99 of 1.8 times the limit, a typical wait of 7.5 times, and its CPU is about 55 times.

D has [hubs](probe-hubs.md), [wires](cheaper-commit.md), [packed leases](applying.md) and a lead that leaves a starved machine. F adds shorter surveys at the hubs and `MaxTenuringThreshold=1`.
**F's leaders also had the quietest hosts,** so these runs cannot say how much of its gain is the code's. D's command reached the machines late, so its samples missed the load, and its cells did not start in step.
In E, `bench` called the lost site's cell invalid, since it admitted only 79%: it refused 29,356 queries as `unreachable`.

| F, at the leader, up to s | % of decisions | planning, ms | securing, ms | committing, ms |
| --- | --- | --- | --- | --- |
| 0.025 | 2.96 | 5 | 7 | 10 |
| 0.05 | 34.75 | 5 | 25 | 10 |
| 0.1 | 24.88 | 9 | 42 | 15 |
| 0.15 | 6.54 | 16 | 90 | 21 |
| 0.2 | 7.58 | 11 | 156 | 15 |
| 0.3 | 22.19 | 9 | 203 | 13 |
| 0.4 | 0.94 | 28 | 272 | 30 |
| 1.0 | 0.15 | 112 | 284 | 77 |

| F, % of a machine: mean | computing | kernel and network | stolen | disk wait | idle | busiest's idle |
| --- | --- | --- | --- | --- | --- | --- |
| 24 leaders | 30 | 21 | 4 | 1 | 44 | 23 |
| 96 followers | 14 | 13 | 10 | 1 | 63 | 26 |
| 180 agents | 10 | 17 | 6 | 0 | 68 | 16 |
| 24 loads | 27 | 13 | 7 | 0 | 51 | 27 |

| ms of CPU a second, B and then F | leaders | followers | lone agents |
| --- | --- | --- | --- |
| leader and planners | 577, 622 | | |
| collector | 280, 179 | 98, 63 | |
| HTTP and mesh | 457, 462 | 47, 47 | |
| Raft, applying and history | 756, 500 | 512, 375 | |
| the agent's process | 222, 149 | 478, 455 | 139, 98 |

**Why the last was last.** r7 is one of the three busiest cells. Its lead moved 3 s into the warm-up, to a machine whose agent also takes a quarter of the cell's queries. That machine was 23% idle, and the leader's thread waited for a core 30% of the time.

**What stands in the way.**

1. **A move of the lead is dear.** In D, one move left a gap of 1.5 s, and then a p99 of up to 12 s while the median was 1 s. That was not traced. D and E had 13 moves, and F one.
2. **The failover.** In E the successor led 1.8 s after the loss, but clients got almost no answers for 3 s more. See [ready-to-lead.md](ready-to-lead.md).
3. **Securing** takes 25 to 42 ms for a query within its zone, whose probe needs 3.
4. **The load generators** send their slowest 1% about 150 ms late, and that counts as waiting.
5. **Packets and wake-ups.** The kernel and the tunnels take nearly as much as all the computing.

F also refused 915 of 7.5 million queries as `unreachable` with nothing down, warm-up included, and D 623. B had about 70. The reports do not keep their messages, so the rise is unexplained.

## The first table

Each column is **one run**. A and B had the same seed and the same sizes of machine, but not the same machines.

| | A: before | B: after | C: after, a site lost | the limit |
| --- | --- | --- | --- | --- |
| offered a second | 100,000 | 100,000 | 70,000 | |
| **decided a second** | 37,608 | **98,215** | 69,993 | all |
| queries with no decision, warm-up included | 56% | 0.17% | none | none |
| most reservations | 1.3 million | 3.0 million | 1.9 million | |
| leases lost; violations in the audits | 0; 0 | 0; 0 | 0; 0 | |
| typical wait, ms: the median cell, 90% of cells, the last | 8,149; 18,416; 18,776 | 203; 443; 2,000 | 149; 251; 321 | 12 |
| slowest 1%, ms: the same | 22,454; 27,558; 31,703 | 562; 10,600; 20,103 | 392; 858; 11,059 | 194 |
| cells with a p99 under 500 ms | 0 of 24 | 9 | 16 | 24 |
| busy cores of the servers' 900, with the kernel and tunnels | 327 | 316 | | 5 |
| CPU for a decision, ms | 8.7 | 3.2 | | 0.05 |
| from the loss to normal waits | | | 14 s | 1.1 s |

**The target is missed:** B nearly holds the rate, but 15 cells pass the p99, and the loss takes 14 s where 4 are the aim.

**The limits** are arithmetic. A round trip within a zone took about 3 ms. The typical query stays in its zone, and needs four: to the agent, to the leader, its probe and its commit.
The slowest use a link between two other zones, whose probe goes round the triangle in (80 + 140 + 150) / 2 = 185 ms, and has the other three.
The CPU is an estimate for tight code with 500 decisions to a commit, on five replicas, with no TLS or tunnels. The failover's is the election's timeout.
So B's typical wait is 17 times its limit, its median cell's p99 2.9 times, and its CPU about 60 times.

## Method

A is 4964fb3b with the metric of phases. B and C are c6afc84e, which has [the lean leader](lean-leader.md), shared routes, dead bands, probe tours, groups of leases and the lease path.
Each of those has its gain by itself in its own entry, from the stand-in.

There were 324 virtual machines in three zones, with round trips of 80, 140 and 150 ms between zones, and TLS everywhere. Their traffic goes through tunnels that use their own cores,
and their hosts take away up to half of their time, which shows below as "stolen".

| machines | cores each | ran |
| --- | --- | --- |
| 120 | 6 | a replica and its site's one agent |
| 180 | 1 | a site's one agent |
| 24 | 5 | one cell's load, sent to the agents beside its four followers |

```sh
testing/benchmarks/run scale.EstateFile > topology.json
bin/tollgate configure --topology topology.json --hosts hosts.json --out kit \
  $(python3 testing/benchmarks/machines/hosts.py topology.json hosts.json --large "${LARGE[@]}" --small "${SMALL[@]}")
bin/tollgate bench batch --url "$URLS" --ca kit/authority.pem --token-file kit/operator.token --share "$I/24" --start-at "$TIME" \
  --listed-tenants --shape day --wan on --seed 9201 --rate 100000 --warm-up 35 --seconds 40 --patience 20 --report "share-$I.json"
```

Every machine ran `machines/sample.py` over the timed part, and `machines/table.py` made the tables. async-profiler ran in all replicas for 10 of the 40 s.
C followed B on the same processes, with seed 9202, 20 s of warm-up and 35 timed. A client gives up after about 20 s, which caps the waits.
The audits did not test the fourth promise, since `bench` lists no outages, nor compare the two sides of a loan.

Replicas had the systemd unit's options, and a heap of 8 to 14 GB. **In A I also fixed the young generation at 3 GB,** which defeats the collector's pause target, so A's pauses are partly my doing.

## The phases of a query, in B

Queries are banded by their whole time at the leader. The agent and the way to the leader add 10 to 30 ms to the mean. "Planning" is mostly queueing: a plan takes about 50 µs.

| at the leader, up to s | % of decisions | planning, ms | securing, ms | waiting, ms | committing, ms |
| --- | --- | --- | --- | --- | --- |
| 0.01 | 0.00 | 0 | 0 | 0 | 9 |
| 0.025 | 0.16 | 5 | 0 | 0 | 15 |
| 0.05 | 1.24 | 8 | 18 | 0 | 16 |
| 0.1 | 17.27 | 10 | 53 | 0 | 18 |
| 0.15 | 20.10 | 18 | 77 | 0 | 28 |
| 0.2 | 13.35 | 30 | 103 | 0 | 41 |
| 0.3 | 26.75 | 31 | 175 | 0 | 41 |
| 0.4 | 9.71 | 62 | 204 | 0 | 75 |
| 0.5 | 3.77 | 104 | 220 | 0 | 119 |
| 1.0 | 5.31 | 198 | 281 | 0 | 206 |
| 2.5 | 2.14 | 506 | 413 | 0 | 489 |
| 10.0 | 0.19 | 3,074 | 415 | 1 | 520 |
| +Inf | 0.01 | 12,058 | 196 | 0 | 331 |

- **The typical query** spends two thirds of its time securing. For a query within its zone that is 50 to 100 ms, for a probe that needs 3: rounds of probes are up to 50 ms apart, and a tour then visits up to 24 sites in turn.
- **The slowest 1%** queue for planning and for the log, at leaders that get no core.

In A, a quarter of the decided queries waited over a second for planning, and securing and committing took what they take in B.

## What the machines did, in B

| % of a machine: mean | cores | computing | kernel and network | stolen | disk wait | idle | busiest's idle | MB/s sent | MB/s written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 24 leaders | 6 | 32 | 23 | 14 | 1 | 29 | 10 | 11.9 | 5.0 |
| 96 followers | 6 | 16 | 13 | 9 | 1 | 61 | 18 | 3.0 | 5.1 |
| 180 agents | 1 | 14 | 24 | 6 | 0 | 56 | 14 | 0.6 | 0.3 |
| 24 loads | 5 | 26 | 14 | 10 | 0 | 50 | 26 | 4.0 | 1.3 |

| ms of CPU a second: mean, most | leaders | followers | agents | loads |
| --- | --- | --- | --- | --- |
| leader | 299, 381 | 1, 2 |  |  |
| planners | 278, 411 |  |  |  |
| compilers | 105, 126 | 91, 146 |  |  |
| collector | 280, 447 | 98, 196 |  |  |
| HTTP and mesh | 457, 552 | 47, 69 |  |  |
| Raft, applying and history | 756, 888 | 512, 804 |  |  |
| the agent's process | 222, 279 | 478, 742 | 139, 247 |  |
| the load's process |  |  |  | 1,736, 2,688 |

No disk or link was near its limit. A leader sent 8,900 packets a second, against 12,900 in A, and about 0.9 of a core went to the kernel and the tunnel outside the nodes' processes.
In A the leader's thread took 558 ms a second for 38% of the decisions, and the mesh 708.

## Why the last ones were last

The slowest and the quickest cells of B:

| cell | decided a second | p50, ms | p99, ms | leader's thread, % running | % waiting for a core | machine, % idle | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| r5 | 5,902 | 2,000 | 20,103 | 32 | 39 | 13 | 42 |
| r0 | 3,538 | 1,364 | 19,775 | 29 | 41 | 10 | 52 |
| r7 | 5,920 | 443 | 10,600 | 35 | 38 | 17 | 28 |
| r11 | 4,660 | 308 | 1,508 | 35 | 30 | 21 | 19 |
| r6 | 6,416 | 319 | 942 | 37 | 34 | 21 | 17 |
| r8 | 6,060 | 302 | 919 | 38 | 33 | 22 | 13 |
| r16 | 2,192 | 115 | 390 | 22 | 7 | 43 | 8 |
| r13 | 3,345 | 163 | 389 | 20 | 3 | 53 | 1 |

**Slower machines, with much to do.** The three cells that fell behind have the three leaders whose hosts stole most, and all 12,660 queries with no decision were in two of them.
In C the hosts treated r5 and r0 better, and their p99s were 455 and 362 ms. No leader's thread ran for more than 38% of the time, but the slow ones waited for a core as long again.

**In C, a fault.** The machine of r6's leader, which was all of its site, was destroyed at about 4,500 decisions a second.

| s after the loss | |
| --- | --- |
| 1.1 | An election begins. |
| 2.2 | The winner leads. |
| 3 to 8 | It decides about 2,300 a second, and falls further behind. |
| 8 to 14 | It decides about 9,000 a second, and clears the backlog. |

That its code was cold until then is my reading: its compilers took 398 ms a second over the timed part, and other leaders' about 70. No lease was lost, where the last run lost 15,994.
The cell refused 24,759 queries as `unreachable`. I did not check that each of them needed the lost site.

## Changes that came of A

| change | before | after |
| --- | --- | --- |
| `Sightings` hashed the names of all 22,000 resources for each line that it wrote. | 94 ms a second at each agent that takes queries | 8 |
| A receipt leaves with the next frame, or alone after 100 ms and not 50. | 46 ms a second at a leader for lone receipts | 25, with the probe tours, and not timed without them |
| Probe tours, and a leader that works in beats | | See their entries. Both came of A's count of packets and wake-ups. |

## Wrong guesses

- **That the stand-in's 400,000 a second would leave the machines at ease.** The leader's thread is now only an eighth of what a leader's machine does.
- **That promoting survivors at once would shorten the pauses.** Every second cell had `-XX:MaxTenuringThreshold=1` in B. Its leaders' median pause was 52 ms against 60, and the 90th percentile 89 against 90. It became one [once leases were smaller](applying.md#the-collectors).
- **That a run with no fault has no `unreachable`.** B had about 70 in 7.5 million. A late loan gives that reason too, and the reports do not keep the messages.

## What stood in the way of B

1. **A leader stays on a starved machine.** It has four followers that are 61% idle, and nothing moves the lead while it still makes progress.
2. **Raft, applying and the history** take 756 ms a second at a leader and 512 at a follower, or 0.7 ms of CPU for a decision. With half as many decisions, followers took 401, so much of it is a cost for each commit.
3. **Probes.** Their pace sets the typical wait, and their packets keep the 180 lone agents' machines 38% busy: 68 cores, a fifth of the whole.
4. **The collector** stops a leader for about 55 ms nearly once a second.
5. **A new leader is slow for 6 s.**
