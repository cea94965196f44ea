# Replicas that are slow or nearly full, but not dead

Everything that replaced a leader waited for silence or a standstill. A leader with syncs of 1 s, or 3% of a core, still sent heartbeats, and its cell decided a third or less
([W17](bugs/bug-W17-slow-leader.md)). Replicas' disks fill at one pace, so they all exited together, and running queries lost their leases.

## The design

`Sensors` and `Delays` measure, `Checkup` is the pure rule, and `Fitness` acts. Replicas tell each other their `Vitals` in status polls. Nothing new is stored, and the last release
passes over the new fields, so no feature level is needed. A replica of that release tells no vitals, and is never chosen as a successor.

An unreleased first version is in a727598. The options below that lost were not built again. They lost by argument, or by reading the code.

| for | option | verdict |
| --- | --- | --- |
| a disk's figure | The median age of unsynced entries, as in a727598 | An idle disk looks well, and would get the lead back. |
| | **The last sync's wait, or the present one if longer** | The leader writes entries while a replica is slow, so that a recovery shows. |
| telling the others | In the answer to a poll | An answer waits for a sync, and fails after 2 s, so the slowest are never heard. |
| | **In the question too** | |
| keeping the lead away | Clear the status's `current` | A leader with a hung disk makes way only for a current majority, so one slow or full follower would keep it in place. |
| | **A field of its own** | A sick replica still votes, and stands 1.5 s after the others. |
| busy or starved | Lateness alone | An overloaded leader would pass its load round the cell. |
| | **Under half a core, and the other has once had twice that** | Equal small quotas move nothing. |
| when to refuse | When the leader is full | Two full followers of three would exit, and stop renewals. |
| | When any replica is full | One machine would stop the cell. |
| | **When those that answer and have room are no majority** | |
| the refusal | `Unavailable` | Nodes take it for a lost leader, and park every call, renewals too. |
| | **`Overloaded` with a flag** | 503. A node of the last release gives 429 with the same words. |

## What I got wrong

- I first timed one entry at a time, from when the one before it was synced. The last entry before an idle spell then seemed quick, and 6 of 10 seeds gave the lead back to a slow disk.
- A starved process is late to write too, and `problems` blamed its disk part of the time. Its own lateness is now taken off.
- The successor had to pass the same test as the verdict. One noisy follower then seems to have held a handover up for 1.1 s. It now needs half the margin.

`SlowVotesTest` had a case that needs the lead to go back to the only slow replica, which is now forbidden. It keeps its delays and checks, but that replica no longer reports its slowness.

## Runs

Three replicas, four agents and the driver shared three cores of a busy virtual machine, at 2,000 queries a second. So these show behaviour, and are no timings.

| fault | median wait before | result |
| --- | --- | --- |
| syncs of 1 s | 27 ms | One handover, and no wait over 2.7 s. From 10 s on, all were decided, with a median of 22 to 33 ms. |
| 3% of the time on a core | 780 ms | Void: the cell was overloaded before the fault, at a load average of 75. The leader fell to an ordinary election. |
| the same, after the second correction | 367 ms | One handover, after about 5.5 s. **Missed:** 77% were decided within 2 s in the last 20 s, against a goal of 90%. |

In neither overloaded run did the new leader count as slow. The starved case was not run again after the third correction, nor on a quiet machine.

Each scenario ran once, on three sites at 1,200 queries a minute, with a clean audit. Another replica led after 2.2 s for a full disk, 3.8 s for a slow one, and **5.1 s for a starved
process, which misses the goal of 5 s.** With every disk slow, the lead stayed. While the starved replica followed, the 99th percentile was 3.9 s, probably since clients still call it.

## Beside release 0.5.0

Release 0.5.0 had cured [W17](bugs/bug-W17-slow-leader.md) with `Pace`, which counts slow looks and acts after 10 s. `Checkup` acts after 2.5 s and covers full disks, so it is the rule. Three things come from `Pace`:

- `Checkup` tried the same successor every 3 s, and nothing is admitted during a handover. Now each failure doubles the wait, from 6 s, and passes the turn to the next follower.
- A replica of 0.5.0 tells no vitals, so with `Checkup` alone a mixed cell would never hand over. `Pace` decides too while such a peer answers. It can go with the support for 0.5.0.
- A leader of 0.5.0 goes by `brisk` and `resting`, so replicas still tell both. `resting` is also set while a replica is ailing, or that leader would hand the lead back to it.

Release 0.5.0 handed the lead back to a preferred replica whose disk was slow, and took it away again 10 s later. Now it is not handed back. `SlowVotesTest` has one case that needs a slow successor, so there
the successor's sensors are replaced, and it tells of no slowness, as one of 0.5.0 does not. `slow_leader_in_a_mixed_cell.py` tries both releases as the slow leader, on real processes.

## Left open

- A leader that gets half a core or more has [a rule of its own](starved-leaders.md).
- A quota that suffices for a follower but not for a leader looks mended after the handover. The lead then goes back, after a pause that doubles up to an hour.
- The successor is the first by name, not the nearest to a quick majority.
- Slow networks and starved agents are not measured.
- Space is what the file system reports. A disk that refuses writes while it reports room still ends its replica.
- Renewals, completions and cancellations use the reserve up in the end.

## Every rule for handing over

A leader also makes way, if others are fit to lead, when its disk has synced nothing for 3 s, when it has applied nothing for 10 s, while one of its files is
damaged, or for a minute after its own code has failed three times in a row. In the first two cases its `/health` says so, and it does not stand. A follower that is 1,024 entries or 16 MiB ahead of its disk holds the leader's entries back.

A leader that is merely slow hands the lead over after 2.5 s, if a majority of the replicas is not slow. Slow means that its syncs, or its waits for a processor, take over four times
as long as those of half the others, plus 50 ms or 30 ms. A leader whose disk is [nearly full](../docs/runbook.md#a-nearly-full-disk) hands over too. If a handover fails, the next goes to another follower after 6 s, and that wait doubles each time, up to about six minutes.
A slow replica is not handed the lead back until it has been well for 30 s. That time doubles at each repeat, up to an hour.

Replicas of 0.5.0 report no such timings. While a cell has one, a leader also hands over after about 10 s in which, three times in four, a sync took a quarter of a second or a sleeping thread woke 20 ms late.
It then rests for at least two minutes.
