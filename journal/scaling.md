# Scaling to 100 sites and 1,000 machines

The aims were 1.7 times the rate for each doubling of cells from 3 to 24, and 50,000 decisions a second on 1,000
machines, with a site killed afterwards. Those figures are in [first-release-figures.md](first-release-figures.md), and today's design is
[measured at the end](#five-replicas-at-100000-a-second). Every run here was on virtual machines whose speeds vary by up to 2 times, with traffic through tunnels, and each was made once.

## The order of the runs

| step | what it showed |
| --- | --- |
| `replay` of 4 s at 50,000 a second, 100 sites, 20 cells | Planning was 45% of the profile, lending 3% and hearing echoes 4%. Dealings between cells were not going to be the limit. |
| 1 cell, 3 sites, 7 machines | 20,100 a second. The set-up worked. |
| 20 cells, 100 sites, 180 machines | 50,100 a second at the first try, with a worst p99 of 296 ms, 98.8% admitted and 1.5 million live reservations. |
| the same, twice with a site lost | See below. |
| 3 to 24 cells | 1.95, 1.87 and 1.89 times for each doubling. |
| 1,000 machines | One run, with delays between three zones. |

## Wrong guesses

I expected four things to break, and none did.

- **News between all pairs of cells.** Its pace already slows with the number of cells. A leader at 24 cells sent a
  quarter more packets than one at 3.
- **The size of the configuration.** Every node holds the whole topology and its peers, which is 108 kB at most. The
  files of 980 machines are 101 MB on disk, and 0.65 MB compressed.
- **Handshakes at the start.** On the 1,000 machines, all cells had a leader 3 s after the first node listened, and no
  connection was dropped before the site was destroyed.
- **Probes.** I expected 24 leaders to swamp 48 agents of one core. The median agent used 0.48 of its core, and the
  busiest 0.66.

The only change that the runs needed was in the load. Each of its processes made the whole trace and dropped the other
cells' queries, on the thread that sends. For 24 cells that is 672,000 queries made a second in each process. Now it
draws only the time and the origin of a query that is not its own. I changed this on reading the code, and did not
measure the old way.

## What is nearest to a limit

**Agents.** At 100 sites and 20 cells, an agent that took both probes and clients used 0.69 of its core, and the busiest
all of it. The Java process had 0.21 of that, and the rest went mostly to the tunnels. For the large run I sent clients
to each site's second agent, since probes go to the first.

I considered slowing each leader's probes as cells are added. At 100 sites there are 618 sites and directed links to
probe, so a cap of 40,000 answers a second for the estate would make a round last up to 300 ms, and every query would
wait for it. The agents had room, so I left the pace alone, and did not run it.

**The cell that loses its leader.** I took away the site of the leader of a cell with 3,700 queries a second, which is as
busy as any.

| run | least second | longest wait in that cell | its waits were normal after |
| --- | --- | --- | --- |
| 180 machines, site cut off | 45,500 of 50,000 | 20 s | 21 s |
| 196 machines, a later build, site's processes stopped | 44,400 of 50,000 | 8 s | 9 s |
| 1,000 machines, site destroyed | 46,100 of 51,000 | 23 s | 23 s |

The estate's rate hides this, because the cell has 7% of the traffic. In the second run the new leader's compiler threads
took 1.2 to 1.4 cores for 12 s, since a follower never runs the planner, and the cell's four remaining agents were at
100%. Letting followers plan a sample of the queries would keep that code compiled. It has not been tried.

On 1,000 machines the cell had a leader after 2.4 s, and its first decision came after 9 s. I did not find out why. A new
leader and its 200 or so peers have no connections yet, and at that size the tunnels can hold the first packets between
two machines for seconds. Followers could keep those connections open. That has not been tried either. The aim of 90%
was met only because the cell's share is under 10%. Both cures were built later: see [failover](failover.md).

In the first two runs that cell admitted only 78% over the timed part, so its own report says "too few were admitted". Most of
its refusals were `unreachable`, as they must be for queries that need the dead site. The estate admitted 94% and 96%.

**The audit.** One process cannot check 20 million decisions in the time for which the machines were held, so each load
process checks its own cell. That leaves out the comparison of a loan's two sides.

## Five replicas at 100,000 a second

The aim was 100,000 decisions a second for five minutes on about 1,000 machines, with p99 under 1 s, a million live leases, a site
destroyed on the way, and a clean audit. **The rate, the leases and the audit were met. The p99 was not, and the run had 320 machines.**

All 1,000 machines started, but so slowly that too little machine time was left to run them for five minutes. I let the workers'
machines go before any node ran. Workers only report their health, so every node that decides was there, but this design has not
run with 680 workers.

### The run

It was made once, at b547bbec, with 100 sites in 20 cells of five replicas, over TLS. Three zones had round trips of 80, 140 and 150 ms
between them, and no added delay inside. Cells got 2,600 to 7,600 queries a second. No query had a deadline, so spare was idle.

```sh
bin/tollgate workload wide --sites 100 --seed 589289 --minutes 0.01 --out estate
bin/tollgate configure --topology estate/topology.json --hosts hosts.yaml --cells 20 --out kit
# On load machine I, where URLS lists SITE=URL for the agents of the Ith cell's sites, each site's second agent first:
bin/tollgate bench batch --url "$URLS" --ca kit/authority.pem --token-file kit/operator.token --share "$I/20" \
  --seed 640217 --start-at "$TIME" --report "share-$I.json" --shape day --rate 102000 --wan on --warm-up 30 --seconds 300
```

Nodes had the systemd unit's options, and replicas `-Xmx5g`. The leader's site of the busiest cell was destroyed 252 s into the timed
part: two replicas and two agents.

| over the five minutes, the loss included | measured | aim |
| --- | --- | --- |
| decisions a second, of 102,000 offered | 101,990 | 100,000 |
| p99 in 16 cells | 0.37 to 0.64 s | 1 s |
| p99 in the other four | **1.1, 1.4, 1.6 and 5.1 s** | 1 s |
| median wait, by cell | 65 to 301 ms | |
| live leases | 2.2 to 3.6 million | 1 million |
| admitted | 98.3% | |
| queries without a decision, leases lost, and violations, in all 33.7 million | none | none |

Each load process keeps its own histogram, so the estate's p99 is not known. Their percentiles put between 0.9 and 5.8% of the waits over 1 s.
Each also audits only its own cell. That checks the first three promises, but compares no loan's two sides, and does not test the fourth.

The loss explains little of the miss. The worst cell is the one that was hit, but its p99 was over 1 s in 111 of the 250 seconds before.
The other three had 15 to 17 such seconds, most of them in the first minute. There was no election before the loss.

| after the loss | measured |
| --- | --- |
| a new leader | after 1.5 s |
| the cell's waits are normal | after 11 s, and p99 reached 11 s on the way |
| the estate's least second | 86,792 decisions, and the full rate was back after 5 s |

The cell decided under 900 a second for four seconds, three of them with a leader. I did not find out why. The run is from before 177febc9,
which stops a busy client from sending its calls to a new leader several times.

### The rate for each core

The figures are from before the loss. Busy cores count the whole machine, with its tunnels.

| role | machines | cores each | cores in all | busy | of that, Java | busiest machine |
| --- | --- | --- | --- | --- | --- | --- |
| leader | 20 | 8, or 6 in the eight quietest cells | 144 | 90 | 58 | 5.2 |
| follower | 80 | 2, or 8 in the cell that was to be hit | 184 | 75 | 55 | 1.2 |
| first agent, which takes probes | 100 | 2 | 200 | 76 | 21 | 1.1 |
| second agent, which takes clients | 100 | 1 | 100 | 48 | 21 | 0.6 |
| load | 20 | 4 to 6 | 100 | 46 | 41 | 3.2 |

Without the load, that is **162 decisions a second for each core, 354 for each busy one, and 660 for each that Java used**. A decision
comes with about 3.6 further requests, mostly renewals. The small followers saved machine time, and could not have led a busy cell.
A replica's disk held at most 1.4 GB, and the audit's files about 1.1 GB when the traffic ended. The busiest cells' audits took about 100 µs a decision.

### What is nearest to its limit

**The leader's machine.** The leader's own thread used under 0.6 of a core in the busy cells. The rest is the planners, the log, collections, and above all
packets: a leader of 3,900 a second kept 4.1 cores busy, and one of 7,600 kept 5.1. So about three cores do not depend on the cell's
rate. An idle leader already took one. The hosts withheld 0.4 to 0.5 of a core from two of the four slow cells' leaders, against 0.04 at
the median. That is the likely cause there, and not a proven one.

The second agents come next. Measured from outside, which counts the host's work for their packets, the busiest were at 92 to 97% of their core.

### The rehearsals

| step | what it showed |
| --- | --- |
| `replay` of 3 s at 100,000 a second, 100 sites, 20 cells | Planning is about two fifths of the profile. Probes, news and loans are each under a tenth. |
| 40 processes and two loads, held to six cores of a busy machine, at 5,000 a second | It never warmed up: waits of a minute, and holders gave up 66,000 leases. The audit passed. It says only that six cores are too few. |
| 125 machines: two cells at their full share with replicas of 4 cores, the other sites on one machine each with light traffic | The two made about 4,000 to 5,000 of 7,500 a second. The shared machines were saturated too. |
| the same without the light traffic | About 7,000 a second, with a growing backlog. The leader's thread ran 42% of the time, and waited 43% for a core. |
| 122 machines, leaders of 8 cores | Both cells kept up, with p99 of 0.4 to 0.9 s. After the site's loss, waits were normal in 15 s. |

So the old rule of 4 cores for a replica does not hold at this rate. With the machine's own counters showing 3.2 of 4 cores busy, I first
suspected the client's connections and the agents' throttle. The scheduler's statistics for the leader's thread settled it.

**Probing at half the pace lost** (03133714). One of the two cells ran it beside the other, at the same rate. Its leader sent 16% fewer
packets, but kept 5.0 cores busy against 4.6, on another host, and its median wait was about 220 ms against 140. It was not tried with every cell
loaded, where agents might gain. Fewer packets for each probe, as by gathering a site's echoes, has not been tried.

The one change kept is in the load. Over a WAN, each share warmed up with a window of the whole estate's second, so a slow start built a backlog
of 102,000 in one cell. It now has its own part of that.
