# The mix on real processes

Every benchmark had sent plain queries. With deadlines, preemption, memory, labels, replacements and 10,000 nested tenants, one cell was to keep half its plain rate.
`bench --mix` sends that traffic through the Java client, whose holders renew in groups, ask for speeds twice a second, and replace their queries.

**The target is missed: the mix gets 0.40 of the plain rate, up from 0.26.** At a cell's share of the 300 sites' load, 4,400 a second with 100,000 live leases, it has a p99 of 80 ms on one machine.

## One cell's peak

```sh
bin/tollgate bench peak --warm-up 15 --seconds 10         # and then with --mix
```

A machine of 32 cores ran five replicas, twelve agents and the load, and nothing else. Each group of rows had a machine of its own, so compare the ratios. Every run was valid.

| commit | plain, a second | mixed | ratio | the mix's p99, ms |
| --- | --- | --- | --- | --- |
| 6ec769ab, with only the leader's [running shares](running-shares.md) | 38,896 | 10,224 | 0.26 | 4,342 |
| a40327d7: labels, memory and packed claims; under a profiler | 43,646 | 10,393 | 0.24 | 5,333 |
| 0ab6f34f, with the work on the leader, the ledger and the agents | 31,837 | 13,107 | **0.41** | 1,376 |
| the same, another seed | 32,253 | 12,681 | **0.39** | 1,366 |
| the same, after 45 s of warm-up | 36,597 | 14,539 | **0.40** | 508 |

Before the running shares, the mix got about one decision a second on four cores.

**The plain rate is lower in the later rows, and I do not know whether that is the machine or the code.** Part of the better ratio comes from it: the mix's own rate rose by a quarter.
A last trial ran 6ec769ab and 79b8adf0 on one machine to find out. It gave 14,773 and 23,921 plain, and 6,119 mixed at 79b8adf0, but the host held the cores back for 270 to 370 s in each run, against 1 to 46 s in the others. So it shows nothing.

A later one had a quiet host. In turn, b067fadb made 41,437, 44,339 and 45,523 plain decisions a second, and d2cf2bc0 made 42,773, 44,753 and 39,375. The last run had the busiest host. So the plain rate is the same, within what runs differ.

## Where the CPU goes

async-profiler ran in every process for 8 s, once for each column. The later mixed column is of a merge shortly before 0ab6f34f.

| at the peak, µs for a decision | plain | mixed, a40327d7 | mixed, later |
| --- | --- | --- | --- |
| the leader's thread | 12 | 67 | 48 |
| the planner threads | 11 | 24 | 20 |
| applying, at each replica | 12 | 47 | 32 |
| HTTP and the mesh, all nodes | 105 | 470 | 290 |
| the spare threads, all nodes | 2 | 99 | 72 |

| `batch --shape day --rate 4200`, cores | plain | mixed |
| --- | --- | --- |
| the leader's thread | 0.22 | 0.47 |
| applying, at each replica | 0.13 | 0.33 |
| HTTP and the mesh, all nodes | 3.1 | 4.4 |
| the spare threads, all nodes | 0.07 | 0.96 |
| median wait; p99, in ms | 11; 39 | 18; 80 |

The row for HTTP and the mesh overstates the cost of a decision at the peak. Much of it is for each request and packet, and there are as many of those when fewer queries are decided.

## What was changed outside the leader

None of this limits the peak, so none of it moved the peak: see the table's first two rows. It is for small machines, where the leader shares its cores with all the rest. **No change has a measured gain by itself.**

| cost | change |
| --- | --- |
| `PlainJson` already read labels, deadlines and memory. But each copy of a query sorted its labels in a new tree, and matched each resource's name against a pattern. Unpacking made up to five copies. | Labels and resources are sorted `SmallMap`s, checked in place. A query is built once. |
| Speeds, a completion's `actual`, and all that the Java client sends went through Jackson. | `HolderJson`, `PlainOps` and `BatchBody` write or read them directly. |
| Claims, offers, reads and cancellations crossed the mesh as Smile, with their names. | They are packed, from level 6. |
| Each query on spare was read through the log every 1.75 s. With 21,000 on spare, that is 12,000 entries a second beside 4,400 decisions. | `CheckLeases` asks about 2,000 with one entry, every 1.5 s. A query is read if it has ended, and else about every 7 s. Rigid work and short leases are read as before. |
| Each call for a speed was a task of its own for the spare thread's executor. | Calls that come before the thread wakes share one task. |
| A query with `max_wait_s` of 0.001, which means no wait, went in the batches of those that may wait. | It shares the plain ones'. |

Two profiles show little. With and without the joint checks, the leader's thread took 3,760 and 3,730 ms of 8 s, and applying 13,050 and 12,950. The two runs also had different collectors in the load.
The checks stay because they take three quarters of those entries out of the log, a cost that grows with live queries. `SpareThread.run` took 900 ms of the agents' time before its change and 1,000 after, so that change gained nothing that could be seen.

## The load's own lateness

The slowest 1% of a load's queries left about 150 ms late on real machines. The report now gives `late_ms` and `wait_from_send_ms` beside `wait_ms`.
The cause is the load's collector: 100,000 live reservations survive every young collection. A pause delays answers too, so counting from the send does not take it all out.

| the load's collector, at 4,400 a second with a heap of 5 GB | pauses, ms | p99 late, ms | p99 wait, ms |
| --- | --- | --- | --- |
| G1 with 1 GB for the young, as `bench` had on those machines | 60 to 115 | 62 | 148 |
| G1, sizing itself, with `MaxTenuringThreshold=1`; two runs | 20 to 68 | 34; 64 | 101; 410 |
| ZGC | not read | **3** | 80 |

So `bench --share` now uses ZGC, which took 0.65 of a core where G1 took 0.47. That run logged 27 allocation stalls, and I did not check that all came after the timed part.
Other runs keep G1, so that their figures can be compared with earlier ones.

## Tried and dropped

Commit 432a566f left a site out of every second round of claims while it granted all of a node's queries full speed. [The work on shares](running-shares.md) had meanwhile let each steady claim rest, and the merge kept that. Neither was timed against the other. Resting by site would save packets too, and resting by claim does not.

## What stands in the way

1. **The leader's thread,** at 48 µs for a mixed decision. It was the busiest thread, though its samples come to only two thirds of a core. Half the plain rate needs about a fifth less. A quarter is taking up what was applied, and another quarter is booking. Within those, `WantTree.add` alone is 18%.
2. **Applying** comes next, at 32 µs: the core-hours' tabs, three levels of quotas, and packing the lease.
3. **Notes of granted spare** are logged for each query and site every 5 s or more. Charging them is a tenth of applying at 4,400 a second.
4. **The first claim of each query** is a packet to each of its sites, and one back. One cell cannot show what that costs at 300 sites.
