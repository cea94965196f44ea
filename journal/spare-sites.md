# Telling holders their speeds

`replay` shares out spare with one view of everything, and takes it back at once. A cluster has no such view. The aim was to get
close to it with no log and no leader, and with a bound on taking cores back that holds under any fault.
[docs/spare.md](../docs/spare.md) describes the result. One design was built, so the choices below rest on reasoning unless they give numbers.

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

## What went wrong

- **Far sites got no claims.** The first live trial gave one holder nothing, though all the tests passed. The testbed listed only neighbouring agents as peers, since
  agents had had nothing else to say to each other. It now wires all pairs up to 64 sites, and a node warns of a site that it cannot ask.
- **Freed cores were given twice for a moment.** Two holders had 110.6% of a site after a release. The site had recorded the better-ranked query at the speed that it was granted,
  so the other took what fell free by asking sooner. Where a query is held back, it is now recorded at the speed that it could use. The next trial showed 100.0% at the same point.
- **Ties.** `Spare` breaks them by arrival, which differs between sites, so two like queries could each be first at one site and block each other. The rank's last bits are now
  the ID's hash. This was found by reading, and never seen.

## Live against replay

The first 20 minutes of each trace, with `load --execute --drain 120` on 12 workers at 1:1,000, at 5e70b3af. The two runs shared 32 cores with each other and with
other work, at a load average of 140 to 340. `replay` is cut at the same 1,320 s here, so that both leave out the same kind of query.

| | value missed | with a floor | value not yet due | work on time | work not yet due |
| --- | --- | --- | --- | --- | --- |
| `alibaba`, live | 0.00% | 0.00% | 9.1% | 15.8% | 84.2% |
| `replay` | 0.00% | 0.00% | 8.5% | 17.4% | 82.6% |
| `replay`, with the workers' running times | 0.00% | 0.00% | 9.0% | 16.2% | 83.8% |
| `facebook`, live | 6.83% | 0.01% | 0.2% | 51.1% | 2.7% |
| `replay` | 5.84% | 0.03% | 0.2% | 57.5% | 2.8% |
| `replay`, with the workers' running times | 6.73% | 0.01% | 0.1% | 51.5% | 2.8% |

`alibaba` agrees, but proves little: the estate starts empty, nothing is missed, and most of the work is in queries longer than the run. So `facebook` was run too, since it fills the links
at once. It is 0.99 points worse live by value, and 6.4 by work.

Nearly all of that is not the protocol. On workers, a query that crosses a link [must move all its bytes](execution.md#how-long-a-query-should-take), so it takes at least `duration_s`,
where `replay` ends it at `runs_s`. Given those times, `replay` is within 0.1 and 0.4 points. For that row, only the queries that were seen to stay at one site kept their `runs_s`. Work on time is
noisy, as a few queries hold much of it: raising every query's time gave 6.47% missed and 56.0% of the work, uncut. At first we kept the rule, since dropping bytes would make the rig easier than a real query.

We feared that a real query's fixed delays would make short ones look like large overruns, and so raise every floor. The median query took 0.13 s more than it must on `alibaba`, and 0.23 s on
`facebook`, and the median floors were 0.71 and 0.70, against `replay`'s 0.70 and 0.69. A tenant whose queries are planned at under a second would still see it.

### A second try, with seed 41

The rig and `replay` should run the same query. So one with a deadline now sends at its planned rates for `runs_s`: fewer bytes if it is short, and more if it overruns.
**That did not show the gap closed, since neither run had a usable machine.** `replay` misses 5.79% here, with 65.4% of the work on time, uncut.

| | load average | value missed | with a floor | work on time | lost to stalls |
| --- | --- | --- | --- | --- | --- |
| all bytes must arrive | 100 to 560 | 10.64% | 2.74% | 51.7% | 57 queries lost a worker |
| sending for `runs_s` | 50 to 130 | 11.18% | 2.35% | 48.9% | 57 lost their leases |

The second run's events, by the time of arrival:

| seconds | queries | missed live | in `replay` | the cluster |
| --- | --- | --- | --- | --- |
| 400 to 600 | 1,452 | 167 | 28 | the median decision took 2 to 6 s for most of 40 s |
| 800 to 900 | 671 | 49 | 13 | it twice took 3 to 4 s |
| 1,100 to 1,200 | 668 | 311 | 55 | it admitted almost nothing for 35 s |
| the rest | 6,541 | 533 | 444 | 0.2 to 0.7 s |

So 1.4 points are left in the better minutes, and we do not know how much of that is the machine. One lead is untested. A holder's `full_speed_s` includes its stalls, and floors follow the worst of 64 runs,
so one stall makes the next floors dear. Live, 394 queries ran on spare alone, against 164.

### A third, with processors of its own

The same trace and seed ran again on adaef704. This time the cluster went ahead of the machine's other work, and no lease was lost. Both rows are of the 9,332 queries of the first 20 minutes.

| | value missed | with a floor | work on time | bill |
| --- | --- | --- | --- | --- |
| live | 5.99% | 0.01% | 62.3%, and 1.8% not yet due | $4,503 |
| `replay` | 5.98% | 0.06% | 63.9% | $4,136 |

So the gap was the machine's. The live bill is 9% higher, and we did not find out why.

## A burst

5,000 queries of 20 cores and 10 s arrived within a second at three sites of 9,600 cores, with deadlines of 100 s, and ran as timers. All were on time. They ended
about 42 s after they arrived, where 35 s would keep every core busy. The three nodes answered 249,000 `speed` calls, and refused none for load.
