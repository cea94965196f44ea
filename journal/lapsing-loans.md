# Loans that lapse

## The problem

Asia had borrowed heavily, two of its sites crashed, and 91% of the cores in North America and Europe stayed reserved with
nothing running. The only cure was a fence. [loans.md](loans.md) had rejected lapsing, because an election at the owner
would then end other cells' queries. That holds only for a short term. [docs/loans.md](../docs/loans.md) has the result.

## The term

It must end within two minutes of a loss, and the leases that it covers without a pin (60 s) must be promised in full
through any election or restart of the owner. 90 s leaves 30 s on each side. No other length was measured.

The borrower counts the term on its leader's monotonic clock, and the owner in lease time. Each needs the error on its
own side: lease time stands still without a leader, which is safe for whoever takes back and unsafe for whoever promises.
So a new leader promises nothing on a loan until it has asked again, which costs its first renewals one round trip.

## Long leases

Three forms were worked out on paper, and only the last was built.

| form | why not, or why |
| --- | --- |
| A pin for each lease at the owner, set and cleared by ID | Exact, but these are commands. They need acknowledgements, and a new leader must find the pins of bookings that died with the last. |
| A separate loan for each length of lease, lapsing after that length | No round trip for a renewal. But a day's lease that has an hour left would pin its room for another day. |
| Each request restates all pins, summed by resource and end | Only the latest counts, like the rest of the gossip. Ends are rounded up to 4 s or a 64th, which bounds a request's size. |

The first plan made a booking wait for its pin. It was simpler to admit first and hold back the *answer*: a lease that
nobody has been told of needs no cover, and one place then serves admissions, renewals and reads. In the simulation, from
Asia on to a European site, an admission with a 330 s lease is answered in 324 ms, and one with a 30 s lease in 162 ms.
Before, both took 162 ms. That is the price, and it is paid at each renewal of a long lease too.

A returning borrower must know which of its leases to end. The first idea was to compare each lease's deadline with the
time up to which the owner had written off. But a cut-off borrower goes on renewing, unheard, so its deadlines run past
its pins. So the pin is logged at the borrower too, before it is promised. Spin keeps the first idea as `BUG_TRUST_DEADLINE`.

The first version left a lease held, with nothing promised, for as long as its holder asked and its owner stayed away.
That is safe, but it tells readers `may_run`, and holds the lease's other room. Now the borrower ends such leases itself
once its own lease time has passed the term.

## Quotas

In a cut, either the owner takes a loan back or the borrower keeps it. A quota must outlive its owner, so some of it
cannot lapse.

| option | what one survivor of three can use | verdict |
| --- | --- | --- |
| Floats only, as before | About a tenth, and nothing if the tenant was idle | Fails `LapseTest`. |
| A third for each cell, never lapsing | A third | A tenant under half is refused. |
| One shard of the quota owned by each cell, lent like a site | Two thirds, and more with more cells | The best, on paper. It needs counters for each pair and claims split over shards, under a name that users see. Not built. |
| A share that a majority of cells can take back | Half, and a lost borrower strands nothing | A region that is cut off alone loses its share, and its running queries. Not built. |
| Up to half never lapses, and the owner lends out all that it has not lately needed | Half | Chosen. |

The costs are real. With four cells a survivor has only a third. And while any borrower is silent, even for an election,
a tenant cannot use that cell's part: up to half, where it was a tenth.

## What it gains

Replays of an hour of the reference `day`, seed 7, with 119,824 queries. "Never" is the same build with
`BorrowedTerms.inUse` returning false. `--feature-level 0` gives the old loans too, but it also changes the prices, and
refused 1.117% with no fault at all, against 0.956%. I first took that difference for a gain of lapsing.

| fault | figure | never | lapsing |
| --- | --- | --- | --- |
| none | refused; wait p50, p99 | 0.964%; 135, 333 ms | 0.956%; 135, 333 ms |
| ap cut off for 10 min | refused inside; outside (for want of room) | 33.90%; 25.81% (0.31%) | 33.87%; 25.64% (0.14%) |
| eu cut off for 10 min | likewise | 33.45%; 25.93% (0.54%) | 33.43%; 25.60% (0.25%) |
| na cut off for 1 min | likewise | 33.42%; 24.07% (0.33%) | 33.42%; 24.15% (0.41%) |
| those three cuts | leases lost | 0 | 0 |
| three of a region's four sites crash, for 300, 300 and 60 s | refused; leases lost | 5.649%; 195 | 5.588%; 201 |

I expected more. Under ordinary traffic the stranded 13 to 15% hardly matters, since a cut also takes away the demand
that would have used it, and nearly all refusals are of queries whose data is out of reach. Lapsing halves what is left.
It is insurance against the heavy borrower. The feared cost is small too: a lease on a lost owner's room nearly always
has lost its site as well, and the replay's holders stop when they are told so.

With a site lost every five minutes and a region twice, these are the living sites' queries that were refused:

| seed | three cells | three cells, never lapsing | one cell that never fails |
| --- | --- | --- | --- |
| 7 | 12.510% | 12.518% | 12.504% |
| 23 | 16.300% | 16.423% | 17.205% |

In the second, two of the losses overlap and split the network, and the one cell can be on only one side. The losses were:

```
7:  iad@150+180,fra@450+180,sin@750+180,ord@1050+180,lon@1350+180,nrt@1650+180,sjc@1950+180,ams@2250+180,hkg@2550+180,dfw@2850+180,mad@3150+180,bom@3450+120,ap@900+300,eu@2700+300
23: ams@200+240,hkg@500+240,sjc@800+240,fra@1100+240,bom@1400+240,iad@1700+240,mad@2000+240,sin@2300+240,dfw@2600+240,lon@2900+240,nrt@3200+240,ord@3500+90,na@1000+600,ap@2650+400
```

## The checks

Spin came first. `terms.pml` holds in 67.6 million states for a site and 75.0 million for a quota, with two leases, two
requests and four steps of time, and rejects ten variants. It leaves out the borrower's own ending of a term, the lowering
of a share, and clock rates within the bound. The simulation has those.

The simulation's long outages passed at once, and that meant nothing: two planted bugs passed too. The outage began while
the last check's queries still held every resource, so hardly a lease was granted before it. It now waits for them.

`NeverOverbooked` had to change, since a cut-off cell's ledger holds leases whose room has been given out again. It leaves
one out only if its loan was written off and its promise has run out. `LoansCoverPromises` is new and stricter: it fails when
a loan lapses early, even if nobody takes the room. The audit no longer counts an answer with `remaining_s` 0 as an entitlement.

In `faults lost-borrower cut-borrower lost-quota`, on a busy 32-core machine, the loans were seen back 97 s after the loss, and a crashed
region admitted 11 s after its restart.

One seed in 100,000 (9262165, as seeds were drawn before budgets) failed `AllCapacityReturns`, and looked like a loan that never came back. The check had begun too soon.
A query that was sent only once was still waiting, and its admission committed 31 ms after `EveryQueryEnds` saw no lease and no open call, so the link was rightly held.
`EveryQueryEnds` now also waits until no leader has an undecided query, and fails if one is left after 40 s. That seed then passed, with the same admission.
