# The bottleneck, as it moved

The aim was 30,000 durable decisions a second from one cell, and short waits at lower rates. Most trials ran on a 32-core
machine that other work kept at a load average of 20 to 90, where a rate means little: the same code gave 21,600 and
32,900 a second two minutes apart. So I steered by each thread's CPU time for one decision, read from `/proc`, and by
async-profiler. Current figures are in [docs/performance.md](../docs/performance.md).

## Microseconds of CPU for each decision

`tollgate bench peak`, one cell, with the query's release included. Each column is one run.

| thread | b01762f | packed form, cheap timers | early look-up, no false bursts, pacing, less inlining |
| --- | --- | --- | --- |
| the leader's | 27.8 | 24.4 | 16.7 |
| Ratis's, at the leader, with applying | 15.7 | 14.9 | 8.8 |
| the same at a follower | 18.6 | 19.0 | 12.6 |
| the history's writer | 19.1 | 14.1 | 12.2 |
| encoding proposals | 7.5 | 5.8 | 5.1 |
| the leader's event loops | 28.1 | 25.6 | 22.5 |
| all agents' event loops | 62.3 | 63.8 | 52.5 |
| decisions a second, and load average | 23,300 at 25 | 17,300 at 62 | 32,900 at 38 |

## 1. Field names

Smile with field names was 80% of the proposer's time, 56% of the history writer's and 52% of the leader's event loops'.
Queries and placements are now packed by hand inside the Smile, and decoding shares the strings of site names. I expected
several times less. The writer and the proposer gained a quarter, and the event loops a tenth, though on a busier machine.
The cost is a layout to keep by hand, and that nodes from before and after dff7de7 cannot run together. Old data is read.

## 2. The leader's thread

| share | what | cure |
| --- | --- | --- |
| 14 to 18% | Solving for a burst's toll. Clients batch, so ten arrivals in an instant "proved" a burst every few milliseconds, and arrivals were then gathered for up to 100 ms. | A burst must outweigh 0.3 s of the usual traffic. |
| 12% | Asking RocksDB whether the ID is new. Applying asked again. With 30 million stored, that costs [16 µs](storage.md), as much as all the rest. | The event loop asks the filters, which never touch the disk, and notes the absence for both. |
| 33 to 35% | Planning. | None. |

**Parallel planning was not built then** (see 6). The design expected it. But at 17 µs the thread was 53% busy at 32,000 a second, and
planning is about half of that. It would matter for one cell of 100 sites, which more cells cure without stale plans.

**Nor was a binary client interface.** JSON was 24% of an agent's event loops and about 15% of a leader's. Agents work
side by side and keep nothing, so it limits no cell.

## 3. The compiler

On a sandbox with nothing else in it, I expected the targets to be met. Three runs of 4ce75f8 with bursts switched off gave
22,300, 22,600 and 27,100 a second after 10 s of warm-up, still rising. At 1,000 a second, after 15 s, p99 was 42, 201 and
209 ms. The runs kept 16 cores busy on average. Sixteen to 22 JVMs each compile Netty, Jackson and Ratis for themselves,
and run slow profiling code meanwhile.

Two changes went in together (1a23744), so I cannot split the credit:

- **Less inlining**, so that the optimizing compiler finishes sooner.
- **Pacing.** A leader sent a log entry and a round of probes every millisecond, however far behind they were, so a slow
  cell paid its fixed costs most often just when it could least afford them. Entries now gather for 1 ms for each batch
  under way. Rounds of probes are as far apart as echoes have lately been queueing. Neither delays a query at an idle cell.

On the busy machine, p99 at 1,000 a second was then 8 to 23 ms in each second from the 9th to the 18th.

**ZGC showed no gain** in that sandbox, though it had in [a replica alone](replication.md): 16,500, 25,500 and 25,700 a
second, and p99s of 40, 243 and 737 ms. The warm-up drowned any difference, so this is no proof against it. G1 stays. Its
young pauses are 30 to 100 ms at 30,000 a second, most likely from copying live leases, and reached 240 to 400 ms when
the heap doubled. A lower tenuring threshold with huge pages did not shorten them.

## 4. Overload

The leader refused new queries once 750 ms of them waited for planning. But the queue also forms before that, in the mesh.
Offered 100,000 a second on the busy machine, a 429 took 4.1 s at the median and a decision 5.4 s. The driver was short of
CPU as well, so I do not know how much of that was the cluster's. Either way, renewals stand in the same queue.

Each node now keeps open at most as many queries as the cell answered for it in the last second. The limit applies only
after a second of excess, so that one large batch passes. A fixed limit could not do both: it must be 10,000 for a batch,
and twelve nodes then queue 120,000. With each replica held to one core, 15,000 offered gave 7,700 decisions a second, and
429s in 9 ms at the median.

A slow leader also hears its echoes late, and used to record `unreachable` for sites that were well: 243 of them in the
first profiled run. Echoes now have their own connection. If the leader's sweep was 250 ms late, or most echoes were late,
it answers 429 for the next 2 s in place of that rejection.

## 5. The audit

It took 72 µs for each decision, half of it waiting for the next page of events. It now keeps four pages on their way. The
rest is one thread. Shares of a load audit their own cells side by side.

## 6. The collector, and the leader's thread again

The aim was now twice [the peer](peer.md). These are single, unaudited runs of `peak` for 30 s on otherwise idle virtual
machines, by the last three spells of 5 s. Rows of one group shared a host. Hosts differed by up to 1.5 times, so groups do not compare.

| group | change | thousands a second | notes |
| --- | --- | --- | --- |
| A | Fewer objects for each lease; the client forgets ended reservations | 33, 40, 33 | The leader paused 1.1 s in 14, and so did the driver |
| A | and huge pages | 33, 38, 42 | Pauses of up to 350 ms |
| A | and a young generation of 2 GB | 50, 50, 51 | Pauses under 70 ms; the leader's thread 93% busy |
| A | the same with the parallel collector | 51, 47, 52 | |
| A | ZGC, with a heap that starts at 4 GB | 36, 26 | |
| B | Planning on four threads, by a parallel stream; 80,000 offered | 57, 54, 50 | |
| B | and 4 GB young, 6 GB in the driver | 57, 60, 60 | |
| C | Eight planners | 54, 57, 56 | |
| C | and probes paced by at most 4 ms | 57, 59, 60 | A quieter moment of the host; not kept |
| C | four planners, and turns twice as long | 60, 60, 58 | The same |
| C | a window of 8,000 | 58, 61, 58 | Only the wait grew |
| D | The parallel stream, two runs | 42, 42, 44 and 34, 38, 38 | A contended host |
| D | Work claimed piece by piece | 43, 45, 47 | Kept, though the gain is within the noise |
| D | and replies sent by another thread, two runs | 38, 38, 41 and 40, 43, 43 | Dropped |

**The collector came first.** G1 cannot copy 50 MB of live leases in 20 ms. It answered by keeping the young generation at its
least and growing the heap to 14 to 24 GB, in pauses of up to 0.9 s. The driver did the same, since the client held every
reservation until its first renewal was due.

**Then the leader's thread.** At 55,000 a second, a query waited 28 ms to be planned, 3 for its probes, 3 for its batch and
16 for the commit, and the thread was idle 3% of the time. A parallel stream still took 45% of its time, though 99% of the drafts
stood. I took that for waiting on helpers that woke late, so the leader now never waits for one that has not begun. Helpers that
spin between rounds gained nothing, and nor did full inlining. The history's writer was 77% busy, so encoding got its own thread.

What is left is spread thin. The whole machine spends about 400 µs on a decision, a quarter of it in the driver, and keeps 22 of
32 cores busy. The leader's thread then waits for a core a sixth of the time. The peer keeps 12 busy, so a contended host
should cost it less.

## 7. Slow refusals

I first blamed the inbox, where queries waited only to be refused, and had the leader take them in sooner. That was not
enough: a 429 still took 2.0 s at p99, and the rate fell to 76% of the peak. A node allowed a second's worth of open queries.
By my reckoning their batches held all 128 of a client's connections, so a query waited for one before it could be refused.

Two changes went in together. The allowance shrinks while even the quickest answers are slow, as in CoDel. And a client
gathers steeply longer as its connections run out. A fixed, smaller allowance was not tried: on a WAN whose usual wait is
longer, it would feed on itself down to 200 open queries. The result was better, but not steady (see 9).

## 8. One hundred sites on one machine

With ten cells, the agents spent 15 cores on probes. Stretching large rounds of probes while echoes queue, with the full compiler in
place of the quick one, left that at 13 and the median wait at 0.5 s, so it was dropped. At 120 sites the slowest part of the interface is
`replay`. Planning is 44% of it and the next item 7%, so nothing was changed.

## 9. Hiccups in an overload

One overload run of two had slowed to 82% of the peak, with a p99 of 8.5 s and 52 queries rejected as `unreachable`. Its logs
were gone, and two plain runs on a busy machine showed none of this. So I logged the leader's queues and the age of its echoes,
and added faults, with each replica on one core. I cannot say which of these that first run met.

| added fault | before | after |
| --- | --- | --- |
| One or five busy loops on the leader's core | Slower, and echoes up to 460 ms old, but nothing else | |
| The followers paused for 0.9 s, an agent for 0.7 s, the leader for 0.8 s | 237 `unreachable`, all in the agent's pause | None in two runs; p99 2.4 and 1.6 s |
| The leader paused for 1.5 s, and so replaced | 13,000 a second, p99 13.0 s | 17,200 a second, p99 4.8 s |

On one core the leader's own young collections took up to 400 ms, so such pauses are not far-fetched. There were three causes.

- **The grace was spent in the queue.** A query waits up to a second for a silent site, counted from its arrival. The rejected
  ones were 1.0 to 1.5 s old, and the leader did not count as strained, since its sweeps and most echoes were on time. A queue
  is now strain. That alone would answer 429 for a dead site as long as the overload lasts, so long silence is exempt. Counting the
  grace from the first plan would have kept a decision from coming within 2 s.
- **Echoes lay unread.** They have their own connection, but not their own event loop, and Netty reads up to a megabyte from each
  connection in its turn. A new leader heard echoes after 1.9 s, gave up on all 48 sites and links twice, and decided almost nothing for
  4 s. With one read a turn, the oldest echo was 0.65 s old and it gave up on one. The p99 stayed at 13 s.
- **The client took a stalled cell for dead nodes.** It asks a silent node for `/health`, which commits a record and so hangs with
  the leader. It then moved 16,500 open queries to other nodes. Their outcome was now unknown, so they were retried through every 429, among
  three times too many new ones. After a 429 the client now asks for something that needs no cell. Doing so always would keep a client at
  a node that is cut off.

[The runs since](first-release-figures.md#overload) had no false rejection and no long tail. Their rate still follows the host, so a share of the peak means little
when the host changes between the two halves of a run.

## 10. Booking while the helpers plan

At c71feaa, the comparison gave one cell 36,343, 38,807 and 51,749 a second, three cells 28,261, 42,801 and 32,891, and the peer 23,180,
20,587 and 11,245, with stalls of seconds in its last two runs. So I looked at each thread on idle virtual machines. The same code gave
34,000 to 43,000 in a run whose cores waited 179 s in all for the host, and 59,000 to 66,000 when they waited 1 s.

At that rate the leader's thread ran 85% of the time and waited for a core for most of the rest. A quarter of its work was its share of
the drafts. So I let it book each draft as soon as it was ready, while the helpers planned on a frozen copy of the room and also listed
the proofs that each placement needs. These are unaudited runs of `peak`, by the mean of the last three spells of 5 s. Rows of a group shared a host, in turn.

| group | design | thousands a second, each run |
| --- | --- | --- |
| E | As before | 59, 62, 65 |
| E | Booking meanwhile, three helpers that wake each other | 63, 64, 65 |
| E | and five helpers | 63, 65, 66 |
| F | As before, 120,000 offered | 63, 65 |
| F | Booking meanwhile, five helpers | 65, 66 |
| G | As before, 120,000 offered | 59, 60 |
| G | Booking meanwhile, five helpers that the leader wakes, turns four times as long | 62, 63 |
| G | As before, with the leader's thread at nice -15 | 61 |
| G | Booking meanwhile as above, at nice -15 | 67 |

The gain of 2 to 5% is within the spread, so it was dropped. Commit 43069b7 has it. In a profile of F's design the leader still planned for a third of its time, most likely since a
helper gets a core too late for a job of a millisecond. And little room is left behind it: a follower's applying thread is 85 to 90% busy, and the machine
keeps 23 of 32 cores busy. Of those the leader has 6, the followers 7, the agents 4.5 and the driver 5.5. A large gain needs less work everywhere,
such as followers that store an entry's bytes without decoding and encoding them again. That was not tried.

So [the present ratio](first-release-figures.md) of 2.1 owes nothing to a faster leader. It was measured on a quieter host, where the peer is faster too.

## What misled me

- Starting Java Flight Recorder in a warm process threw its compiled code away. The rate fell from 15,000 a second to
  nothing, and the profile was of the compiler. async-profiler does not do that.
- With a window, the cluster takes fewer queries than they were sized for, so the estate is half empty and all are
  admitted. `peak` therefore flatters planning. `batch` and `single` have no window.
- The first run on a fresh virtual machine was often the slowest, most likely because the host had yet to back its memory.
- Three times the peak is more than the driver can offer from the same machine. Slowing the replicas is the fair test.
