# A leader on a starved machine

## The problem

At [100,000 decisions a second](where-the-time-goes.md), three of 24 cells fell over 10 s behind. Their leaders' hosts stole 28 to 52% of their time, and their followers were 61% idle.
[The rule for sick replicas](sick-nodes.md) did not act, since it spares any leader that gets half a core, and these got two.

## Which figure compares a leader with a follower

The samples of that run have all 120 replicas' machines, for 40 s. Leaders were placed with no regard to their hosts, so a fair figure has the same mean in both roles.

| figure | verdict |
| --- | --- |
| How long a process's threads wait for a core, over how long they run | It is 0.6 to 3.0 at leaders, and mostly 0.1 to 0.4 at followers. It shows the role. |
| Stolen time, of all time | Its mean is 14% at leaders and 9% at followers, since nothing is stolen from an idle core. |
| Stolen time, of the time that a core was wanted | About 20% in both roles. But it misses other processes on the machine, and says nothing of need. |
| A timed loop at each replica | Not built. It costs CPU where that is short, and a short loop runs at once on a crowded core. |
| **Obtainable cores:** those that the process uses, and the idle ones less that stolen share | It covers theft, neighbours and quotas. A leader on a quiet host had 4.4 to 4.6, and its best follower 4.5 to 5.1. |

A fitter follower is no reason to move unless the leader suffers. The second figure is the share of the time that its one thread loses: its wait for a core, and what is stolen while it runs.

| cell | p99, s | the thread loses | obtainable at the leader | at the best follower | times as many |
| --- | --- | --- | --- | --- | --- |
| r0 | 19.8 | 0.81 | 2.2 | 4.5 | 2.1 |
| r5 | 20.1 | 0.69 | 2.7 | 4.7 | 1.8 |
| r7 | 10.6 | 0.55 | 3.1 | 4.9 | 1.6 |
| r12 | under 1 | 0.44 | 3.0 | 5.1 | 1.7 |
| r1 | under 1 | 0.47 | 3.1 | 4.3 | 1.4 |
| r11 | 1.5 | 0.41 | 3.4 | 4.4 | 1.3 |

So the lead moves when the thread loses half, and a follower can get 1.5 times as much, for 2.5 s. **Both limits were chosen on these rows,** which are means over 40 s. Cells near them will sometimes move too.

## The design

`CoreMeter` reads the kernel's counters, each replica states its `CoreSupply` in its polls, and `Starvation` is the pure rule. Nothing is stored, so no feature level is needed.

| risk | cure |
| --- | --- |
| Replicas that share cores see the same idle time, so the busier one seems fitter. | Each states its boot ID and its set of cores. Equal ones are never compared. |
| A host caps every machine, so the shortage follows the lead. | A successor that starves within 10 s holds on for five minutes. |
| The old leader looks well once it has little to do. | It stays `short_of_cpu` while the present leader uses over 60% of what it could get. |
| The preferred replica has never led, and is starved. | The leader applies the same test before it hands back. |
| The fittest follower is far away. | The best placed one within 80% of the best is taken. Distance is not weighed beyond that. |

## Runs

`faults starved-leader` gives each of three replicas a core, offers 30% of the peak, and puts three spinning processes on the leader's core. That is harsher than the real case. The machine was busy, at a load of 55 to 130.

| form | another leads after, s | median and p99 until 5 s after that, s | from then on, s | verdict |
| --- | --- | --- | --- | --- |
| the first | 6.3 | 0.89, 6.1 | 0.13, 0.23 | It missed the 6 s. |
| with the latest reading first, and a cheaper warning | 5.4 | 0.67, 6.2 | 0.13, 0.26 | It failed: see below. |
| the present one | 5.1 | 0.61, 4.8 | 0.13, 0.27 | It passed. |

In all three the lead stayed at the peak and with every core crowded, it moved once, and no holder lost its lease.

On 324 real machines, at d35d3b1f, the lead moved 13 times in two runs. Those leaders' hosts were stealing 38 to 79% of the wanted time, and each successor led 0.2 to 0.8 s after the order.
At 100,000 a second every query was decided, where 0.17% had got no decision before. That build has many other changes too. One cell that moved near its peak had a p99 of 12 s while it caught up, with a median of 1 s.

## What I got wrong

- The first form shared one count of evidence with the rule for slow replicas. One late wake-up of the old leader then cleared its verdict, and the scenario failed. Each rule now has its own `Suspicion`.
- With the smoothed figure alone, 4 of 10 seeds moved the lead while all hosts stole 70% alike. The latest reading must now agree.
- The warning printed records, whose `toString` is linked at first use. I took that for the 0.5 s between the verdict and the order, but 0.4 s stayed without it.

## What stands in the way

- **Theft comes and goes.** The leaders' hosts that stole 58% and 48% of the wanted time stole 15% and 16% three minutes later. A move is a bet that it lasts, and a successor may be next.
- A move costs about half a second with no leader, and then [a cold successor](cold-code.md). So the cell still misses its p99, and near its peak by far.
- Stolen time cannot be made on one machine, so only the model and made-up counters test that part.
- The older rule is near its own limit: with other random noise, 4 of the 10 seeds of its test with equally slow replicas moved the lead.

## Moving only when staying is worse

At 300 sites, [the three worst cells](where-the-time-goes.md) were those whose lead moved. A move cost each about 2 s of p99, and neither rule asked what staying would cost.

| move | before | now |
| --- | --- | --- |
| off a starved machine | The thread loses half its time. | That, and its queries spend over 150 ms in planning and committing, where 15 to 40 ms is usual. From a loss of 70% on, the loss alone is enough, since the backlog may be in the sockets. |
| back to the preferred replica | After 15 to 30 s, in any traffic. | Within a region, only after 15 s under 500 decisions a second. From another region as before, since every query then gains a long round trip. |

The 150 ms is what the p99 target of 500 ms leaves beside the probes. The starved leader of `faults starved-leader` showed 287 ms at its verdict, which now logs that figure.
`StarvationTest` holds both rules in the model. **Neither has been tried on real machines,** and whether the two starved cells of that run would now stay is not known.
A cell that is always busy keeps a leader that is not the preferred one. One whose majority is 150 ms away goes by the earlier rule.

## Choosing the successor

The successor is the first of the cell's `replica_sites` that can get at least 80% of what the best can. If it is starved within 10 s too, it keeps the lead for five minutes.
The preferred replica does not get the lead back while the present load would starve it.
