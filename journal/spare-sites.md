# Telling holders their speeds

`replay` shares out spare with one view of everything, and takes it back at once. A cluster has no such view. The aim was to get
close to it with no log and no leader, and with a bound on taking cores back that holds under any fault.
[The manual](../docs/deadlines.md) describes the result. One design was built, so the choices below rest on reasoning unless they give numbers.
They were made for a first version, a727598, which was never released. [The last sections](#bringing-it-to-the-released-code) are about today's code.

## Who talks to whom

| option | verdict |
| --- | --- |
| Holders call each of their sites. | Every client would need every agent's address, and the logic of the least offer. Sites would get a request for each query, and not for each node. |
| The query's leader shares. | Stops at each election, and puts two calls a second for each query on the thread that is already the bottleneck. |
| The node that the holder calls claims for it. | Chosen. One message to each site in each round, and calls are answered from memory. |

A read of a record goes through Raft, so the node first uses what passes through it: the admission, the renewals and the ending. A holder
that keeps to one node then costs its cell nothing, and its first answer takes one round trip to its sites.

## What a site must know

Claims tell it only of the queries that ask. Full reservations never do, so each leader puts its cell's reservations in its probes, which already go to the
site before an admission. The owner's probe also has the capacities, so an agent needs no topology, and its gossiped figure for the other
cells, which stands in for a cell that is not heard. Using only the owner's figure would have been simpler, but a borrower's admissions would then be invisible while the
owner has no leader.

A site can be probed a thousand times a second, so at most one probe in 25 ms has a report, and a booking that missed one gets another at the next sweep.
That leaves a gap: a leader that dies within about 125 ms of a booking has not told the site. Closing it means making each admission wait for a probe sent after its
booking, and not after its arrival, which costs a round trip whenever queries queue. The gap only delays a take-back, so it stays, and the docs state it.

## Two agents

| option | verdict |
| --- | --- |
| The first by name that is alive. | Two agents cannot tell death from a cut. Both would serve for as long as the cut lasts. |
| An agent that is alone gives half. | Safe, but one dead agent idles half of the spare. |
| The one that the owner's leader probed last. | Chosen. The leader is the third party that breaks the tie. While the agents hear each other, its last choice stands, so an election changes nothing. |

Claims go to both, and both work out the shares, so there is nothing to hand over. The price is that an agent's death and a leaderless owner together
leave only floors.

## Give first, or take back first

A site could hold a newcomer back until the others have confirmed that they slowed down. It would then never be over, but each handover would idle
for about a second, which is much for a query of a few seconds. Floors are admitted at once anyway, so a site has to bear a short excess. It
therefore gives first. Workers and relays serve floors first, so the excess falls on spare.

The bound rests on expiry and not on delivery. An offer's life counts from when the claim was sent, on the claimant's clock, and the holder's answer ends no later.

## What went wrong in the first version

- **Far sites got no claims.** The first live trial gave one holder nothing, though all the tests passed. The testbed listed only neighbouring agents as peers, since
  agents had had nothing else to say to each other. It now wires all pairs up to 64 sites, and a node warns of a site that it cannot ask.
- **Freed cores were given twice for a moment.** Two holders had 110.6% of a site after a release. The site had recorded the better-ranked query at the speed that it was granted,
  so the other took what fell free by asking sooner. Where a query is held back, it is now recorded at the speed that it could use. The next trial showed 100.0% at the same point.
- **Ties.** `Spare` breaks them by arrival, which differs between sites, so two like queries could each be first at one site and block each other. The rank's last bits are now
  the ID's hash. This was found by reading, and never seen.

## Bringing it to the released code

Claims and offers now travel as addressed packets, on a connection of their own, so that no probe waits behind 2,000 claims. They need no check of the feature level:
only a floor or a leader's report leads to one, and neither exists below level 3.

**A lease that ends at another node.** The first version read a lease again every 30 s. So a query that was cancelled or replaced elsewhere kept its spare for that long, if its holder went on asking.

| option | verdict |
| --- | --- |
| The node that passes the ending on tells the sites. | The message can be lost, a replacement's answer does not have the old placement, and sites would have to remember ended IDs. |
| A record is good for only 3 s. | Every election would then put all of a cell's queries on their floors. |
| Read the lease every 1.75 s, but only while the query has spare. | Chosen. It cost the query's cell a logged read each time, so most are now [checked together](the-mix-on-real-processes.md). Queries at floor 1, and those that get no spare, cost no more than before. |

A resume needed nothing: sites keep one share for each ID, whichever nodes claim it.

**A wrong guess.** A test expected a query that wants a whole site to get speed 1. It gets 0.99999, since its reservation is rounded up to a whole millicore and its floor is not.

## Under faults

`tollgate faults spare` looks at every holder's speed ten times a second, in the clients' process, through 12 faults of 8 s. Leaders, agents and the holders' own nodes are each killed, paused and cut off.
It leaves out the floor of a query that was admitted within a second before a fault, since the site may not have heard of it. Each run below had four cores of a busy machine.

| build | looks | spare that was not taken back within 3 s |
| --- | --- | --- |
| sound | 53,184 | none |
| with a planted bug: a node trusts an offer for four times its life | 47,742 | 30 times |

Its sites have one agent each. Two agents are covered by the simulation, and on real sockets only by `SpeedApiTest`, which stops them in turn. The scenario takes over four minutes, so CI runs that test and `PlantedSpareBugsTest` instead.

## Live against replay

`testing/spare/live-against-replay` took 150 s of `facebook` from its second 900, with deadlines of twice the plan: 1,173 queries, on 12 sites in three cells of three replicas, with a worker each.
It keeps only the queries that are due within the stretch, so it says nothing of long ones. The machine was a virtual one of 32 AMD EPYC cores that ran nothing else, though its host did.
The aim was to be within a point of `replay`.

| seed 1 | value missed | work on time | the cores waited for the host, of about 6,000 core-seconds |
| --- | --- | --- | --- |
| `replay` | 0% | 100% | |
| live | 12.02% | 63.7% | 2,127 s |
| live | 0% | 100% | 952 s |
| live | 0% | 100% | 319 s |

**One run in three missed the aim by far.** It was the one that was most short of CPU, which we take for the cause, but did not prove. The two good runs show little, since nothing was contested:
the stretch had been picked for its misses in a replay with seed 2, and seed 1 puts the data elsewhere. Seed 2 ran later, on a later build:

| seed 2 | value missed | the cores waited for the host |
| --- | --- | --- |
| `replay` | 3.84% | |
| live | 4.52% | 441 s |
| live | 4.94% | 762 s |
| live | 4.18% | 62 s |

Two of the three are within a point, and again the misses rise with the wait for CPU. To repeat it:

```sh
testing/workloads/real.py facebook plain --seed 2 --data TRACES
testing/workloads/on_time.py prepare plain timed
testing/spare/live-against-replay timed 900 150 --replicas 3
```

The first version's journal, `git show a727598:journal/spare-sites.md`, has longer runs of that code. They too agreed with `replay` only when they had the processors to themselves.
