# Failover and cold starts

Four figures were off. One leader's death raised the p99 of unrelated queries from 341 to 1,174 ms. On 1,000 machines a
cell [decided nothing for 9 s](scaling.md#what-is-nearest-to-a-limit). A fresh cluster took 1.8 s over a backlog, and one
restart took 10.4 s. The 32-core machine was shared, so load averages stand beside its figures.

## Unrelated queries

I expected plans that had chosen the dead cell's resources, and waited out its silence. The record of `faults peak
--seed 47` at d99493d showed none: of some 1,100 unrelated queries sent just after the three kills, the slowest took 613 ms.

The slow ones were in the windows *before* the second and third kills, whose p99 was 835 and 611 ms. They belonged to the
cell that had been hurt 20 s earlier, which was handing its lead back to the restarted replica. That replica had no
connections and had never run a leader's code. The cell had no leader for 0.31 to 0.36 s, and queries waited up to 1,174
and 1,326 ms. The handover came 17 to 18 s after the restart, and the next kill about 21 s after. On a slower machine the
two meet. That is very likely what happened in the failed run, but its record was not kept.

| change | effect |
| --- | --- |
| Open connections and a rehearsal, as below | The gap is 0.18 to 0.22 s. The median wait of a query that meets it fell from about 600 to 360 ms. |
| No handover within 6 s of a gap in another cell's news, for up to 15 s more | Clients do not meet two changes of leader at once. |
| A silent cell is expected back for 2.5 s, not 1 s | See seed 2. |

Every run of `faults peak`, with its three kills. None broke a promise.

| build | seed | load | admits again, s | unrelated p99 before, ms | and after | missed |
| --- | --- | --- | --- | --- | --- | --- |
| d99493d | 47 | 28 | 2.7, 2.6, 2.9 | 263, 835, 611 | 263, 339, 200 | |
| d43ce8a | 47 | 39 | 1.8, 1.5, 2.1 | 266, 342, 373 | 287, 341, 185 | |
| | 1 | 29 | 1.7, 1.6, 2.0 | 267, 374, 447 | 426, 334, 182 | |
| | 2 | 32 | 1.8, 1.6, 2.2 | 221, 389, 654 | 635, 335, 197 | the first and third |
| | 3 | 40 | 1.7, 1.5, 2.2 | 232, 542, 573 | 263, 341, 184 | |
| | 4 | 32 | 1.7, 1.6, 2.1 | 268, 663, 499 | 264, 344, 185 | |
| 6d7e905 | 47 | 23 | 1.7, 1.6, 2.1 | 242, 371, 314 | 264, 338, 187 | |
| | 2 | 30 | 1.8, 1.5, 2.0 | 221, 626, 460 | 328, 328, 184 | |
| | 5 | 45 | 1.6, 1.5, 2.1 | 277, 830, 435 | 265, 329, 185 | |
| | 6 | 99 | 1.7, 1.9, 2.2 | 288, 1,195, 1,000 | 266, 353, 256 | |
| | 7 | 138 | 2.2, 3.2, 4.1 | 287, 350, 196 | 301, 338, 192 | |
| 85c87e0 | 47 | 69 | 2.3, 1.7, 2.1 | 284, 681, 350 | 326, 357, 201 | |
| | 2 | 40 | 1.8, 1.6, 2.0 | 257, 420, 671 | 262, 341, 187 | |

The handover still falls in many of the windows before, and so loosens the limit that is taken from them. At 6d7e905 and
85c87e0, the figures after would also pass against the quietest window before a kill of the same cell.

**Seed 2.** Three large queries that named only European sites overflowed onto links of the electing cell, and were
refused as `unreachable`. Two came 1.7 and 1.9 s after the kill, when the second of grace had run out and the election had
nearly ended. The grace now lasts as long as an election, though no one query waits longer than before. At first it was
lengthened for sites too, which only held up certain refusals. The p99 of 635 ms came from that third query and three
that were refused for want of room after 0.6 s. A few of those can still tip a window of 300 queries.

## A busy cell at 100 sites

It showed on 261 machines: 100 sites, 20 cells and three zones, with one cell given 3,700 queries a second. Its leader's
site was cut off. The first two rows are from one set of machines, and the rest from another. All audits passed.

| build | whole seconds with no decision | longest wait | waits as before, after |
| --- | --- | --- | --- |
| d99493d | 6 | 10.5 s | 11 s |
| with open connections and a rehearsal | 2 | 6.7 s | 7 s |
| d99493d | 2 | 6.8 s | 8 s |
| 6d7e905, with quicker elections and the floats kept too | 1 | 3.8 s | 6 s |
| the same | 1 | 3.7 s | 6 s |

On 40 machines with 30 sites, the longest wait was 7.1 s at d99493d, and 3.0 and 3.8 s afterwards. The later builds also
have the speed work of the same hours, and the changes were not measured one by one.

| suspect | found | cure |
| --- | --- | --- |
| The election | About 4.4 s in the first run, and 2 s in the next two. | Below. |
| Connections | The new leader opened or took some 500 in its first two seconds, each with a TLS handshake. | Every node keeps in touch with every replica. An agent then has about 200 connections in place of 68, and its memory is as before. |
| Cold code | The compilers took more than a core for 5 s. | The rehearsal. They still take as much for 2 s, since it reaches neither Ratis's leader nor the sockets. |
| Floats | A new leader had booked nothing yet, so it returned every idle loan at the first news. Found by reading. | It counts what the cell has borrowed as in use. |
| Opening a term at 100 sites, and 100,000 leases | Not a cause. At 30 sites the leader was built in 4 ms, and answered 10,000 renewals in its first 0.2 s. | |

### Elections

Ratis sleeps for one timeout, and then looks whether the leader has been silent for that long. So it notices after 1 to
3.2 s. If the first to notice has the shorter log, the cell also waits for the second.

Shorter timeouts would have made a leader give up sooner too, and a busy machine would depose leaders for nothing. `Vigil`
keeps them, and looks ten times a second. After 1.15 s of silence, and 0.3 s more for each rank, it asks for pre-votes. If
it has a majority, it gives Ratis the order that a leader gives in a handover. The restart rule sees these requests like any
others. The price is that a pause of 1.3 s now always costs a leader its lead, where it used to only sometimes.

An empty log has term 0, and so has a new cell. So on a first start `Vigil` gave orders that Ratis refused, each with a
warning. It now leaves that election to Ratis.

## The rehearsal

It is the simulation's world, led through 5,000 queries, with every message taken through the formats. Planning a sample
of the real log would give a truer profile, but does nothing for a fresh cluster. It was not built.

| a replica rehearses | processor time by 12 s after the start | resident |
| --- | --- | --- |
| nothing | 5 s | 215 MB |
| 5,000 queries | 12 s | 440 to 620 MB |
| 20,000 queries | 16 s | 880 to 1,110 MB |

The longer one cleared a later backlog no sooner: 0.81 s against 0.73 s, and 1.63 s with none. These are the times of
`bench backlog --warm-up 0`, taken in turn at a load of 31 to 62:

| rehearsal | all decided in, s |
| --- | --- |
| none | 1.24, 1.26, 1.49, 1.46 |
| replicas, once they listen | 0.87, 1.45, 1.08, 1.54 |
| and the formats at every node | 1.13, 1.00, 0.92, 1.35 |
| both, from the start of the process, which was kept | 1.01, 0.96, 1.08, 1.25 |

Much of the 1.8 s had been the machine. At a load of 86 to 186, d99493d took 7.3 and 6.3 s. At 22 to 38, taken in turn,
d99493d took 0.85, 0.97, 0.93, 0.91 and 1.02 s, and 85c87e0 took 0.58, 0.62, 0.55, 0.60 and 0.57 s. The latter also
has the speed work. A cold driver alone costs much of that: it needed 0.7 to 0.8 s against a used cluster at d99493d.

The price is a slower `up` where 21 nodes share one machine. In the trials above, the rehearsal added 1.2 to 2.7 s to the
whole command. Taken in turn at a load of 8 to 22, `up` took 5.8, 5.8 and 6.5 s at d99493d, and 7.9, 8.7 and 10.8 s at
85c87e0, which also has larger heaps. Three replicas on a machine of 8 cores listened as soon as before.

## The demo on two cores

With the changes above it took 119 to 125 s on a busy machine, against 110 to 123 s at d99493d, and the idle cluster used 1.08
cores in place of 0.89. There is no rehearsal on two cores. Over a third of the demo's processor time goes into starting 22 JVMs: 22%
of that into loading classes and 21% into compiling. Once traffic runs the profile is flat, and both cores are full.

I blamed the timer that each open connection had. It caused a seventh of the idle cluster's wake-ups, but little of its processor
time. The rest is messages: probes, news and their receipts, each of which also crosses the emulator.

Each pair ran side by side on two cores each, at a load of 40 to 90. Times are those of `up`, unless the row says otherwise.

| change | effect | kept |
| --- | --- | --- |
| A timer for a connection only while a receipt is due | 7,900 wake-ups a second when idle, against 9,200 | no: the next is simpler |
| One timer for each event loop | 7,900 too. The idle 0.66 cores did not change measurably. | yes |
| No bytecode verifier | 28.3 s against 31.3 | yes |
| Not asking for `/health` until the cells have leaders, since each node that is asked searches for them | 25.1 and 24.1 s against 26.3 and 24.7 | yes |
| The emulator and the demo's workers start first. That JVM had needed 15 s for them, with a 23rd of the machine. | traffic begins after 25.7 and 23.7 s, against 29.5 and 28.2 | yes |
| Class-data sharing, in place of skipping the verifier | 22.3 s against 29.3 | no |
| Less inlining in the quick compiler | 24.8 s against 25.7, and nothing in the whole demo | no |
| Compiling later | 30.4 s against 31.2, and more processor time afterwards | no |
| Huge pages | nothing in the whole demo | no |

An archive of classes must be made for the very JVM and jars that run it, which took 7 s. A first start, as the demo's mostly is,
would gain nothing.

In turn on a nearly idle machine, ebadd38 took 106, 103 and 106 s, and 80bb45f took 90, 93 and 95 s. The latter also has some work on
overload. `up` on all 32 cores hardly changed: 8.8 to 9.1 s, and then 8.3 to 8.7. The rehearsals, which cost it 1.2 to 2.7 s, stay.

## A restart with 30 million decisions

The history costs a restart nothing. On an idle machine of 8 cores, d99493d took 6.1, 5.9 and 5.9 s, so the 10.4 s had been
load. On another such machine d43ce8a took 4.1, 4.6 and 4.4 s. The logs of smaller restarts put 0.8 s of the gain in the
election: the preferred replica now stands as soon as it has heard the others. More frequent checkpoints would shorten
the replay, at a cost to the rate, and were not needed.

## Left open

In both of the last two runs on 261 machines, about 23 s after the loss, p99 rose to 2 s for two or three seconds. The
pattern fits a brief silence or stall, after which the quarter of the queries that need the dead site wait out a new
grace. That build gave sites 2.5 s of grace, and they have 1 s again. But what fell silent is not known. It did not
happen in the three runs of earlier builds, nor in 50 s on 40 machines, and the large cluster could not be had a third time. Nor did it
happen at 329cdf7, in 50 s on 101 machines with 100 sites, ten cells and 2,500 queries a second at the hurt one.

The demo has little slack on two slow cores, and it collapses on one. There both builds fell behind until the median wait was about a
minute, and ebadd38 ended with an exception when no node answered. One of its three timed runs on two cores failed too, and
its report was not kept. The next failure said that one stream had arrived changed, in a query that had already failed. Starved workers had cut
streams short, and the check called such a stream changed if its source's note came last. A test shows that false alarm, and it is fixed.

## Elections by polling

Failover took 1.2 to 4 s, and 4 to 13 s when Singapore was lost. The aim was 1.5 s for a killed leader and 3 s for a lost site.

### Why some were slow

| cause | how it was found |
| --- | --- |
| A dead leader was waited for as long as a silent one: 1.15 s, and 0.3 s more for each rank. | By design. |
| Without `sin`, the two other replicas of its cell were 0.4 s apart. A poll, a pre-vote, a vote, Ratis's first entry, the opening and the answer each take a round trip. | The layout, and the count of trips. It accounts for most of the 4.5 to 5.0 s measured below. |
| The pre-votes were asked one after another, each with a timeout of 3 s and a retry. With five replicas, one more dead site would have cost 6 s. | Read. |
| Ratis takes a pre-vote that it grants for a sign of its leader. So one failed attempt made the voters refuse the next candidate for a second. | Read, and now held by a test. I did not catch it in a trace, and did not reproduce 13 s. |
| The Java client left its living nodes when their cell had no leader. It then waited 0.85 s at each node of the dead site, and shunned the first nodes although they were back. | The clients' record: a leader after 1.7 s, but an admission only after 3.7 s. |

I expected the last seconds to be in Raft. Two of twelve site losses missed the 3 s, at 3.7 and 4.5 s, and both were the client.

### What was built

A follower that misses its leader polls all the others at once. The answers say who has lost the leader and whose log is longest, so they replace the pre-vote, the
ranking of rivals and the guard against deaf candidates. Three classes became one. Ratis's own pre-votes are answered locally, and never reach the wire.

- **A refused connection is evidence, and silence is not.** An overloaded process still accepts connections, so a majority that is refused can elect at once. A closed connection starts the polls.
- **A leader that answers a poll keeps its place**, however late its heartbeats are. So an overload is less likely to cause an election than before.
- **Polling begins at 0.35 s of silence**, so the answers are in when the timeout of 1.1 s ends.
- Shorter timeouts were the obvious alternative. They would depose leaders on a busy machine, and were not tried again.

With five replicas the leader of `ap` moved from `sin` to `hkg`, whose two nearest are closer. The fifth replica nearest to the region is `fra`, but it is reached through `sin`. The one that serves best once a
site is lost is `sjc`, and the layout now chooses by that.

On an otherwise quiet machine of 32 cores, with an idle cluster of 12 sites, three runs of each. The time is from the fault to one answer over HTTP.

| | bf2e603, three replicas | 48810c7, five |
| --- | --- | --- |
| a leader is killed, 18 times | 1.3 to 2.1 s, but for one at 0.4 that had probably just lost the lead | 0.35 to 1.03 s |
| `sin` is cut off | 4.5 to 5.0 s | 0.4 s, since it no longer leads |
| `bench wan`: median wait | 108 to 124 ms | 119 to 137 ms |
| its p99 | 343 to 359 ms | 386 to 391 ms |
| `demo` on two cores | 95 to 121 s | 160 to 172 s |

A commit now waits for the second-nearest replica, which is the price of five.

**The demo misses its two minutes with five replicas.** I blamed the polls of replicas that wait for each other to start, and made them slow down with time. With that, five still needed 64 to 73 s to start
and had not finished at 135 s: six more JVMs saturate two cores. So below eight cores the demo runs three replicas, and says so. That took 99 to 113 s in six runs.

Under load, on a machine at a load average of 90 to 210, with seed 1:

| scenario | result |
| --- | --- |
| `failover` | median 0.69 s, worst of 20 1.02 s |
| `each-site` | 1.6 to 2.6 s for a leader's site, and at most 1.2 s for any other. No lease lost. |
| `restarts` | at most 2.4 s for a replica, and 3.0 s for an agent |
| `two-sites` | at most 5.1 s in 12 pairs |

Losing both `sin` and `sjc` cuts `nrt` and `hkg` off from the rest. Their cell then has no majority on either side, and no layout that commits inside the region could give it one.

## Slow cases, timed by hand

These are the times to the next read on three idle sites from `up`. A leader that can send but not hear (`wan cut-link`) costs 2.6 to 4.3 s.
A killed one costs 3.0 to 3.6 s if the replicas are 410 ms apart, and 12 s at 900 ms.

## The timings of an election

An election starts once a majority has lost the leader: at once if its port refuses connections, and otherwise after 1.1 s of silence. A
leader that hears no majority for 2.5 s steps down. If most replicas have been slow to answer, it waits three round trips, up to 12 s. The replica at the first of the cell's `replica_sites` is the preferred leader, and takes over
15 to 30 s after it has caught up, if it reaches a majority.

A vote waits for two syncs of the voter's disk. So each election that follows a failed one is given twice as long, up to 16 times the usual 1 to 1.6 s.
A replica that is handed the lead waits 8 times as long from the start. The leader admits nothing meanwhile, and gives up after 1.5 s, or up to 10 s if that replica's disk or link is slow.
