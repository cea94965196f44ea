# Renewals in an overload

## The problem

No overload may cost a healthy lease, but `faults flood` and `faults starved-leader` had each lost 100 of 300 ([FT1](bugs/bug-FT1-faults-starved-leader-fails-and-loses-healthy.md), [FT2](bugs/bug-FT2-faults-flood-fails-and-loses-healthy-leases.md)).

Both failures were on 12 cores, and on four both scenarios kept every lease. The difference is not the cores, since each replica is pinned to one anyway. From eight cores up, the testbed starts nodes with the optimizing compiler, G1 and the rehearsal.
So the runs marked *wide* below gave the driver `-XX:ActiveProcessorCount=12` on four cores. They have the nodes of the failures, and are harsher, since the driver also runs on the replicas' cores.

## Where a renewal's time went

Each thread's time on a core, and waiting for one, was read from `/proc` every 2 s. These are percentages of a core, in the wide `starved-leader` with every core crowded, where a replica gets a quarter of one.

| threads | leader, before | follower, before | leader, after | follower, after |
| --- | --- | --- | --- | --- |
| the compilers | 8 | 13 | 9 | 7 |
| the rehearsal | 2 | 4 | 0 | under 1 |
| all the rest | 13 | 6 | 14 | 8 |

About twelve threads of the leader want the core at once, so each gets 2% of it. A commit passes through about ten threads, and takes 1 to 4 s. The client, the agents and the leader's inbox were not the cause: renewals pass each queue, and submits got 429.
In the one run that logged the collector's pauses, none reached 0.3 s.

## Causes and cures

| cause | cure | test |
| --- | --- | --- |
| A node gave a renewal up after 3 s, or 1.8 s for Python, and the Java client dropped a grant that came after it had moved on. So no try could succeed once commits took that long. | In Java, one try at a time stays open for 10 s beside the retries, and the first grant counts, from its own sending. Python, which blocks, gives the next try longer after a slow answer. | `SlowCellTest`, `test_leases.py` |
| The Java client timed the next renewal from the answer, so a slow answer left only 5 s for the next. | It counts from the request. | `SlowCellTest` |
| The rehearsal took a full share of a busy core, and kept the compilers busy. In `flood` it had 32% of the replicas' core, and ran for 124 s at the leader. | `IdleTime` rests it for 30 times as long as it has waited for its core. It ends once its replica has decided 6,000 real queries. | `JitWarmupTest` |
| A follower deposed a live leader after 1.1 s of silence, and did not win. The cell then had no leader for 9 s. | A leader that has come back from a long silence in the last 10 s gets up to 1.3 s more. | `FalteringTest`, of the rule alone |

Options that were not built:

- **A low priority for the rehearsal.** Every pause of the collector waits for the last thread to reach a safepoint.
- **A low priority for the optimizer.** It would give a starved leader half as much again, but a process without privileges cannot raise it again, and [a cold successor](cold-code.md) needs it.
- **A longer timeout for every try.** In an outage, all the retries of 10 s would reach the new leader together.

**The costs.** A leader that falters and then dies silently is replaced up to 1.3 s later. On a busy machine a rehearsal takes minutes, so a follower stays cold for longer. A Python renewal that meets a frozen node just after a slow answer loses two thirds of its time there.

## Every run

All have seed 1 and four cores of a machine whose other cores were busy. A run that was stopped has no audit.

| code | scenario | verdict |
| --- | --- | --- |
| before, b067fadb | `flood` | Passed. The peak was 1,114 a second, and waits were normal after 4.25 s. |
| before | `starved-leader` | Passed, but missed the handover, at 6.1 s. |
| before | `flood`, wide | All 300 leases kept. It missed the waits before the flood. Stopped after that verdict. |
| before | `starved-leader`, wide | **FAILED: all 300 leases lost.** The peak was 805 a second. The lead moved while every core was crowded. Stopped after that verdict. |
| the four cures | `starved-leader`, wide | **FAILED: 200 leases lost.** The peak was 2,271 a second, and the lead stayed. Two grants came after 6.8 s, with 6.7 s left. It missed the handover, at 7.6 s. Stopped after that verdict. |
| the four cures | `starved-leader`, wide, for thread dumps | Stopped after the crowding, with no verdict on the leases. The lead stayed, and commits took up to 4.4 s. |
| the four cures | `grab` | **FAILED:** it did not start. |
| and a thread for each chore | `archive-s3` | Stopped after 4.5 minutes, with no verdict. |
| the same | `each-site` | **FAILED** at the first two sites, and then stopped. A short compilation shared its cores at the first. |
| the same, with the other changes of that day | `busy-leader` | Passed, with all 10,000 leases. It missed the waits before the loss: a p99 of 6.0 s. |
| the same | `busy-stop` | Passed, with all 10,000 leases. Waits were not normal within 12 s. |
| the same | `busy-site` | Passed, with all 10,000 leases. Waits were not normal within 12 s. |
| the same | `flood` | Passed, with all 300 leases. It missed the rate in the flood, 928 a second against a peak of 2,223, and waits were normal only after 9.25 s. |
| the same | `starved-leader` | Passed, with no miss. Another replica led after 5.5 s. |

## What stands in the way

- In the wide run that failed after the cures, nothing was committed for 10 s, with no election. The leader's two threads that read acknowledgements neither ran nor waited for a core for 5 s, so they were blocked, and one of Ratis's threads always wanted a core.
  My guess is that it held Ratis's lock while it ran cold code at 2% of a core. The run that took thread dumps did not stall.
- A starved leader takes 4 to 5 s to reach its verdict, and 0.5 to 1.1 s more to hand over. Its own checks get no more of the core than any other thread.
- Four cores are full with a 12-site cluster's plain traffic, before any fault. See [FT3](bugs/bug-FT3-three-more-scenarios-of-faults-failed-on.md).
