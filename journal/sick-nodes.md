# Nodes that are sick, not dead

Everything that replaced a node waited for silence. A leader whose disk did 20 operations a second still sent heartbeats, and so did one whose disk
hung. An agent or a follower with a tenth of a core still answered within every timeout. The aim was waits within a fifth of normal after 10 s,
with no election from overload, and no flapping.

## On separate machines

The 12-site estate ran from a `configure` kit on 39 virtual machines of one AMD EPYC core, one for each node. Continents were 80, 140 and 150 ms apart, with no delay
inside one. `load` sent the same 50 s of `day` again and again, 33 queries a second. Each figure is one window of about 1,165 queries, from 10 to 45 s after the fault, as median / p99 in ms.
"Stopped" is 90 ms in every 100, and "quota" a cgroup's 10 ms in 100.

| fault | d6ff2033, all cells | its hurt cell | now, all cells | its hurt cell |
| --- | --- | --- | --- | --- |
| none, in the second minute | 22 / 216 | | 23 / 210 | |
| none, once warm | 16 / 204 | | 15 / 202 | |
| a follower's disk, 20 operations a second | | | 18 / 206 | 18 / 206 |
| the leader's disk | 172 / 489 | 277 / 496 | 18 / 205 | 20 / 206 |
| one of two agents, stopped | 34 / 231 | 67 / 207 | 18 / 204 | 18 / 204 |
| the same, by quota | | | 16 / 203 | 16 / 201 |
| a follower, stopped | 19 / 294 | 96 / 392 | 16 / 204 | 16 / 205 |
| the leader, stopped | 17 / 836 | 422 / 1,044 | 18 / 210 | 28 / 217 |
| the leader, by quota | | | 21 / 208 | 26 / 223 |

The three faults of leaders came last, in different cells, and were left in force, so the last row has all three. The handovers came after 4.4, 5.1 and 5.9 s.
A new leader's median is then 5 to 11 ms above the warm figure, which is more than a fifth. I put that down to cold code, since one core gets no rehearsal. Both audits passed.

Each fault is met by its own change: the agent's rows by the choice of agents, the starved follower's by the clients, and the leader's by the handover, with the clients for a starved one.
The first site of a client's list was always a replica, so no client called the starved agent.

**The seconds before a handover can be worse than I expected.** The longest wait was 1.6 s with the slow disk, but 3.6 and 5.7 s with a starved leader, where d6ff2033 had 1.2 s. I suspected the handover.
On one machine, a leader on a quota fell behind and answered 429 from the first second, and every late query was answered within 0.7 s of the new leader's start. So it is probably the
time before the handover. I did not keep the record that would show the same for the separate machines.

## On the emulated WAN

[The fault tests](../docs/fault-tests.md#results) have the run in which the machine disturbed least. There the hurt cell's median rose from 141 to 190 ms with a slow follower, and to 185 with a slow leader.
With the leader's disk slow, d6ff2033 gave 342 / 2,137 over all cells, and 860 / 2,276 in its own.

What remains is distance. A commit at `ord` takes 22 ms, and 48 without `iad`. Without `ord` itself, the best is 38, at `dfw`. In Asia, losing `sin` takes it from 46 to 88 ms. A dead replica costs the same.

Other runs, at load averages of 26 to 190 on 32 cores, showed mostly the machine:

| run | normal | with the faults, in order |
| --- | --- | --- |
| `starved --seed 3` | 153 / 606 | 137 / 568, 192 / 706, 319 / 1,918 |
| `slow-disks --seed 1` | 211 / 893 | 232 / 605, 214 / 687 |
| `slow-disks --seed 3` | 1,158 / 7,867 | 183 / 846, 194 / 585 |
| `slow-disks --seed 2` | 590 / 2,037 | 302 / 1,003, 291 / 846 |

The last two passed for the wrong reason, so such a run now counts as a miss.

## Options

Only the chosen ones were built. The others lost by argument, or by Ratis's source.

| for | option | verdict |
| --- | --- | --- |
| the leader's disk | Commit on the followers alone | Ratis commits no further than its own flush index, so it would have to be lied to. It needs three followers for two, which is 48 ms at `ord`, and does nothing for a starved leader. |
| | **Hand over** | The cell stops for 0.3 to 1.1 s, once. |
| seeing a slow disk | Time the syncs | A sync that hangs is never timed. |
| | Sync a file of its own | It adds operations to a disk that has too few, and crash points. |
| | **Sample how long entries stay unsynced** | 50 looks a second. |
| the heir | The next by name | `iad` commits in 66 ms without `ord`. |
| | **The nearest to a quick majority, by the polls' round trips** | `dfw`, in 38. |
| probes | Send to both agents | Twice the probes, and four times the crossings, always. |
| | **Time the connections' receipts** | One empty frame a second to the other agent, and nothing new on the wire. |
| clients | Hedge, or time each node | A client cannot tell a slow node from a far query. Hedges add load in an overload. |
| | **The node says that it is starved** | No extra request, and the Python client gets it too. Each client risks a slow call every 30 s. |

## No election from overload, and no flapping

An overloaded leader is later than its followers too, and would pass its load on with the lead. So lateness counts against a process only while it gets under half a core.

| trial | changes of leader |
| --- | --- |
| `faults steady-lead`, twice: every disk slow, and three stalls of 1.5 s | none |
| the same: the preferred replica's disk slow for 10 s in every 32 | one |
| the separate machines: all of Europe's disks slow for 30 s | none |
| the same: `bench overload --rate 30000`, nearly three times what they decided | only the three returns that were due |
| one machine: `bench overload --rate 100000`, and `--rate 20000` with everything on two cores | none |
| ten nodes and the driver in one quota of three cores, with syncs of 30 ms | None for slowness. Silences of over 1.1 s caused one to three elections in each of three runs, and two and five at d6ff2033. |
| ten nodes on one core, at a load average of up to 280 | Many for silence, and **one for slowness** |

That one was my fault. A replica reported lateness under 30 ms as none, so 40 ms looked far slower than followers that were nearly as late. It now reports all of it. I did not repeat that trial.

Replicas of 00a83f6 pass over the new field of a poll, and report no delay. In a cell of three with a slow leader, the handover came 6.6 s after the last follower was upgraded. An earlier try, on
a crowded machine, ended without one, at most 30 s after that restart began. Its logs were not kept.

## Left open

- A leader that gets half a core or more keeps the lead, however much it needs.
- A slow network card is not measured, except in the choice of agents.
- The testbed slows only syncs. The separate machines' cap covered reads and writes too, but their history fitted in memory.
- The agent that shares out a site's spare keeps that job while it is starved.
