# One simulated world for replay and for faults

## The problem

Two things need the decision code without a cluster: replaying hours of traffic in seconds, and trying orders of events
that real processes meet too rarely. A replay with a scheduler of its own would measure something that the product does
not do, so both run the real `Leader`, `Ledger` and `Agent` in one world: a scheduler, a network and a model of the log.
Replay is that world in calm weather.

The log is a model and not Ratis, which has its own threads and clocks. The model keeps only what the core may rely on:
batches commit in order, a new leader has some prefix of the uncommitted ones, and the old leader is not told.

## What the seeds found

The first 3,000 seeds passed. The next 20,000 gave four failures, each a different bug. None overbooked anything: the
ledger's checks on apply held throughout. Each has a test in `LateInputsTest` that fails without its fix.

| bug | how it showed | fix |
| --- | --- | --- |
| A retry that joined an admission already proposed got that entry's lease, which was older than the retry. | A lease expired inside the `remaining_s` that a client was told. | Such a retry reads through the log. |
| An admission waited up to 1 ms for its batch to gather, after its last check. A pause there carried it past the 2 s. | An admission on a proof 2.66 s old. | A booking waits outside the batch, and is checked and proposed in one turn. |
| A borrower ignored a site's health whenever the health was not below the capacity, so also after an amendment had lowered both. | An admission for which no echo had reported enough cores. | A cell's own bookings must fit the lesser of the two. |
| A deposed owner heard of the return of what only its successor had lent, and counted a negative loan. | Negative use in its news, a NaN price, and an exception in a healthy cell's leader. | An owner believes no more returned than it has lent. |

The first looked like an error of one tick. It was worse, and my model hid that: it told a leader of a commit at the
moment of the commit. Once acknowledgements could be held up, 8 of 10,000 seeds told a client `may_run` for a lease that
had already ended.

Two more came from reading the code while writing `OneCharterPerVersion`. Either would give two topologies one version,
and loans name resources by index. No seed has found either.

- A cell took a topology from a peer whose fence it had proposed but not yet committed.
- The heir of the amending cell waited until all had fenced its predecessors, but not the other fenced cells, whose last
  news may carry a later version.

The model checker found nothing in the loan protocol. It has no deposed leader that listens, which is where the fourth
bug was.

After the fixes, 100,000 seeds passed with the first fixed curve, and again with the learned prices. A draft of those
failed 50 of 1,500 seeds: it refused a query of the highest value as `congested` on a site that nobody used. They now
charge no rent on an unused resource.

One later seed in 4,000 broke `NoGuessing`. A replacement books only what it needs on top of the query that it replaces. When that query ended first, the replacement was
proposed with no check of the site's health. The ledger refuses such a record, so no answer was wrong. The leader now plans it again instead.

## Are the checks any good?

`PlantedBugsTest` plants bugs between the core and its world, so the product carries no switches. To see that real
mistakes are caught too, I broke the core itself in 13 ways, and ran 1,000 seeds on each.

| change to the core | seeds that failed | caught by |
| --- | --- | --- |
| a probe from before the query counts | 1,000 | `NoGuessing` |
| news tells an uncommitted `lent` | 402 | `LoansAgree` |
| news tells an uncommitted `returned` | 390 | `LoansAgree` |
| a lower capacity is in force at once | 275 | `NeverOverbooked` |
| `remaining_s` allows for no tick | 251 | `LeasesHonoured` |
| a tick has no cap | 169 | `LeasesHonoured` |
| a batch out of turn is applied | 103 | `LeasesHonoured` |
| an admission does not look for an earlier decision | 32 | `DecisionsNeverChange` |
| a fenced cell's loans are taken back at once | 27 | `NeverOverbooked` |
| the heir amends without asking its peers | 10 | `OneCharterPerVersion` |
| a refused grant stays in the plan | 5 | `AllCapacityReturns` |
| an echo of another epoch counts | 0 | |
| the heir waits only for its predecessors' fences | 0 | |

The heir that asks nobody first survived 4,000 seeds. Cutting its sites off did not help, since in a small estate that
cuts other cells' replicas too. Making its leader deaf to news while its log works did. The echo of another epoch survived
because each leader's clock began at a random point in 23 days, so old nonces never looked new. With clocks that
begin within 4 s, it was caught in 1 of 4,000 seeds in one run, and in none of 4,000 in another. Those two are the weak spots.

Three failures were the checks' own. One asked for a whole link into a site that takes no work. One gave no allowance
for a clock jump between a request and its answer. One ended the run while a client's renewal was on its way.

## Stale prices, or a slow link?

My first staleness delayed whole news, and news carries the loans too. In the scenario where 12 cells want five times
one link, a loan then took over 2 s, which is more than a plan may take to secure. So that measured a slow link.
Staleness now ages only fills and prices. The share of the link that is used:

| queries, as a share of the link | fresh, 20 seeds | fills and prices 1 s stale, 20 seeds | all news 1 s late, one seed |
| --- | --- | --- | --- |
| 1/120 | 98.3 to 99.2% | 96.6 to 98.3% | 74% |
| 1/20 | 95 to 100% | 95 to 100% | not run |
| 1/10 | 90 to 100% | 90 to 100% | 20% |

Queries of a tenth leave one slot empty in most runs, so the 90% has no slack there.

Slow links do cost something. On 12,000 queries of `ocean`, with the first fixed curve and every round trip four times as
long (up to 608 ms on one link), 0.3% were refused as `unreachable` with 3 cells and 0.55% with 12, though nothing had
failed. At twice as long it was one query.

## Are the corrected tests as strict?

A review apart from their author judged the four changes above.

| change | verdict | what was done |
| --- | --- | --- |
| Staleness ages only fills and prices | It fits the target, which speaks of stale prices. But it dropped the harder case, which had failed. | Late loans are a scenario again. In 5 seeds, queries that may wait 10 s use 90% of the link if each is a tenth of it, and 99.2% if 1/120. Queries that may not wait still use only 10% to 50%, and 67% to 74%: a loan takes over 2 s, and their decision must not. For them the test asks only that nothing is overbooked and all comes back. |
| A clock jump counts from the request, not from the answer | As strict. The old rule was wrong, since a tick can follow an entry whose answer is still on its way. A promise with no jump after its request gets no allowance, as before. | Nothing. Of 500 seeds, 95 still fail if a tick has no cap, and 134 if `remaining_s` allows for no tick. |
| No whole link is asked for into a site that takes no work | Less strict: those links went unchecked. | Such sites are now reopened, and everything is taken whole again. 2,000 seeds pass. |
| The run waits for clients that are still renewing | As strict. The limits of 40 s and 200 s did not move. | Nothing. |

## The speed of replay

With the first fixed curve, `day` took 35 s of processor time on a busy machine, and `wide` 145 s. The profile is flat.
On `wide` the planner took 21%, the scheduler's heap about 20%, and the rest was the leaders'
messages. The lender's lookup of its queues took 6%, and moved onto the stocks. The three garbage collectors were within
10% of each other. Skipping probes, news or renewals would be the large gain, and I left it: replay would then no longer say what
the cluster does.

Sampling first sent each leader a `Report`, which goes through the log and so moved 26 of 6,051 decisions by under 1 ms.
It now reads the leaders between steps.

## Why 100,000 seeds missed three broken promises

None was bad luck. Each time, the simulation or its checker shared an assumption with the code.

| fault | why no seed could find it | change |
| --- | --- | --- |
| A cell comes back on empty or old disks. | The log was a model that never forgets. | `LostDisks` restarts a cell from any earlier snapshot, and clients send old IDs again. |
| A lost version's number is used again, and two cells decide one ID. | The operator told clients of a version only once every cell had it. The checker compared running cells only. A site always came back in the same region, and no ID was sent again later. | Versions are used as soon as one cell has acknowledged them. The checker remembers every version. |
| A loan is refilled above a lowered capacity. | The checker took a capacity to be in force when the ledger said so, which was the very rule at fault. | It also holds each admission to the capacity that its leader knew of. |

The new simulation was then run against the first release's core, with the calls that it lacks taken out. Of 3,000 seeds:

| failure | seeds | first |
| --- | --- | --- |
| a cell that went back gives another answer, denies a decision, or upsets its loans or its fence | 238 | 9 |
| one version names two configurations | 126 | 48 |
| an ID is decided twice, or denied, with the first two checks left out | 8 | 840 |
| a resource is reserved above its lowered capacity | 87 | 5 |
| an extreme number makes the leader throw | 1 | 167 |

Reaching a fault is not the same as reaching it often. As planted bugs in today's code, the lowered capacity was found by 3 seeds in 3,652 and
the twice-decided ID by none in 1,500. Each needs four or five things at once. Two compound steps, which shrink what is on loan and
then silence its owner, and which lose the amending cell while it is silent, raised that to 14 and 6 in 1,500.

Seeds 9287145 and 9288783, of 100,000, failed `LoansAgree`, and the check was wrong. It let an owner take a loan back unasked only from a stopped cell,
but a cell that is fenced by mistake runs on. A write-off nearly always empties its loan first; here the last pin ended within the 5 s between write-offs, so the fence did.
The check now allows that only for the whole loan, 60 s or more after the owner logged the fence. `LoansCoverPromises` still checks that no holder relies on it.
Later changes moved both seeds off that race, even without jobs, and their test did not notice, since it asked only for no failure.
`MistakenFenceTest` now also scripts the race: of 17 leases from 30 to 124 s, those of 91 to 93 s met it.

## Results of the scripted scenarios and the loan model

`ScenariosTest` scripts these on 12 sites in three regions, under the same checks.

| scenario | result |
| --- | --- |
| 12 cells want five times one link within a second, on fills and prices 1 s stale; 20 seeds | Never above 100%. At least 96% is used by queries of 1/120 of the link, and at least 90% by queries of a tenth. |
| The same, with the loans 1 s late too | Never above 100%. Queries that may wait 10 s use at least 90%. Those that may not wait use 10% to 74%, since a loan takes longer than their decision may. |
| 20 sites crash just after their leader proposes an admission or a loan; 3 and 12 cells | Every lease ends, and one query can take any whole site or link. |
| A region is cut off for 5 minutes | Both sides admit all their own queries, none is admitted across the cut, and all capacity returns. |

| command | borrowers | capacity | uncommitted entries | states |
| --- | --- | --- | --- | --- |
| `testing/spin/check loans` | 2 | 2 | 2 | 110,590 |
| `testing/spin/check loans` | 1 | 3 | 3 | 230,258 |
| `testing/spin/check --full loans` | 2 | 3 | 3 | 36,714,134 |
| likewise, `terms.pml` for a quota | 1 | 2 | | 74,993,417 |

## Two checks that were wrong

With only these two changes, both seeds pass on the last release.

| seed | what the check got wrong | now |
| --- | --- | --- |
| 9224101 | An admission was committed 3 s after its loan was written off, and its holder was promised nothing. `NeverOverbooked` means to leave that out, but learned its claims only after it had judged the event. | It takes the owners from the topology under which the query was admitted. The rule is the same. |
| 31000520 | `EveryQueryEnds` waited for a cell that was fenced by mistake to take its new sites into use. No other cell listens to it, so they could never settle. | Such a cell must only end its leases. The others are held to all that they were. |

The second had hidden a fault: that cell had made a version after logging its own fence, and told the operator that it was in force. `OneConfigPerVersion` now forbids that.

Seed 9247399 showed [a real fault](bugs/bug-L11-far-site-with-guarantee.md).

## Two checks that were too kind

A model found both by reading. `ExcusesOfChecksTest` plants five bugs, and the former checks missed four of them.

| check | what it let through | now |
| --- | --- | --- |
| `Lines` | It took the leader's `mayBePolled` on trust. A leader that set it on every replacement passed all of `SimulationTest`. | It goes by the request's `max_wait_s` and the tenant's default. That leader fails four of its seven tests. |
| `Holders` | It took any renewal of a replacement for the end of the old query, so room that a poll had freed was not missed. | The renewal of one that may wait ends nothing. |
| `NeverOverbooked` | Any write-off by a cosigner excused a lease whose promise had run out. | The lapsed term must list the closed resource, and the lease must not be pinned past it. |
