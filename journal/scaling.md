# Scaling to 100 sites and 1,000 machines

The aims were 1.7 times the rate for each doubling of cells from 3 to 24, and 50,000 decisions a second on 1,000
machines, with a site killed afterwards. The current figures are in [first-release-figures.md](first-release-figures.md). Every run here
was on virtual machines whose speeds vary by up to 2 times, with traffic through tunnels, and each was made once.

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
