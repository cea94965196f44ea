# Fault tests on real processes

The simulation runs the core on a model of the log. It cannot see Ratis, disks, sockets, forwarding, the client or the
restart rule as built. These tests were written apart from all of those, from the promises alone.

## Choices

- **Their own clients.** `load` is well behaved: it leaves a node that fails it, so it would hardly ever ask a deposed
  leader anything. Here one more client is tied to each node, and all share one clock and one record.
- **Faults that can break something.** Emptying a follower's disk proves little, since the leader refills it. `disks`
  builds the case in which plain Raft loses records: only two replicas have them, one dies, and the other forgets.
- **libfaketime, and no clock hook in the product.** The run fails unless the histories' dates are really wrong.
- **Failures apart from targets.** The machine's load average was 32 to 217 on 32 cores. That made some waits 19 s long,
  and is a fault test of its own.

## Runs

All with seed 1. No run showed a broken promise.

| scenario | requests | decisions | leases expired | load average |
| --- | --- | --- | --- | --- |
| `tour` | 27,808 | 3,607 | 327 | 63 |
| `leaders` | 24,110 | 4,785 | 276 | 68 |
| `agents` | 19,458 | 3,819 | 196 | 45 |
| `one-way` | 19,156 | 3,879 | 176 | 54 |
| `disks` | 29,727 | 6,007 | 346 | 120 |
| `blackout` | 22,374 | 2,969 | 113 | 60 |
| `five-replicas` | 23,184 | 4,677 | 213 | 91 |
| `clock-jumps` | 36,669 | 5,727 | 679 | 217 |
| `clock-rates` | 13,284 | 2,604 | 123 | 41 |
| `fence` | 20,050 | 2,987 | 185 | 32 |
| `grab` | 6,924 | 2,596 | 120 | 173 |
| `site-crashes` | 30,651 | 6,826 | 485 | 64 |
| `peak` | 175,716 | 24,366 | 2,572 | 49 |
| `peak`, after the prices changed | 188,603 | 24,592 | 2,683 | 61 |
| `region`, 1 cell | 35,167 | 5,193 | 575 | 49 |
| `region`, 12 cells | 35,831 | 5,280 | 596 | 122 |
| `continent` | 125,161 | 18,915 | 2,142 | 50 |
| `mix` | 34,471 | 6,973 | 337 | 53 |

## What they found

**A fenced cell's history could never be read again.** `fence` failed at first, with an incomplete audit. Every node
answered 410 for the cell's events without asking it, even with its replicas running, so decisions on recovered disks
were out of reach. A node now asks for a second before it says so. The script also waited for the woken cell to be
`reachable`, which a fenced cell never is. It now waits for the cell's last release.

**A failover costs admissions.** `peak` first judged "unrelated queries do not notice" by waits and `unreachable` alone,
and passed. Its record told more:

- Of the unrelated queries, 96.6%, 97.7% and 95.0% were admitted before the three kills, and 94.1%, 79.8% and 87.0% in
  the 5 s after. The silent cell's cores cannot be borrowed, and its idle loans count as used.
- In its first half second, a new leader refused as `congested` 128 of 135 queries, and another 153 of 209. They were the
  backlog of the election, and it probably took them for a burst. In the next second the shares were 11% and 20%.

The target now includes the admitted share, to within 5 points, and by that measure two of the three kills missed it.

The prices were then changed, among other things so that a leader sees no burst in its first 3 s. With the same seed, the
unrelated queries went from 97.1%, 98.8% and 97.5% to 94.7%, 98.7% and 96.7%, and the whole run admitted 96.3% in place
of 91.1%. The backlog still does worse than other traffic: 58% to 78% of it is admitted. [The cause](first-prices.md#after-a-failover) was found later.

## Wrong guesses

- Taking every resource whole once took 8 s in place of 0.5 s, which looked like a slow recall. The test's own last
  retries had been admitted, and it was waiting for their leases.
- `clock-rates` did not start at first. With a false monotonic clock a JVM's timed waits need
  `FAKETIME_FORCE_MONOTONIC_FIX=1`. On a fast clock libfaketime also rounds a 1 ms poll down to nothing, which makes event
  loops spin, so only the preferred leaders run fast.

## Planted bugs

A pass means little unless the same run can fail. We built nodes with four checks removed, and ran `tour` twice, with two
of them each time. That build is not committed.

| bug | promise | violations |
| --- | --- | --- |
| An owner ignores what it has lent (`Accounts.spare`, `Stock`) | 1 | 625 |
| A starting replica asks no other where it stands (`Survey.step`) | 2 | 73, and 4 of promise 3 |
| Lease time runs 25% fast (`Leases.tick`) | 3 | 196 |
| A booking waits for no probe (`ProofOfLife.require`) | 4 | 24 |

Neither run raised an alarm about a promise that its bugs left alone. In both, nothing stayed reserved and every resource
could be taken afterwards: only the audit saw anything wrong.

## An independent check

It was made apart from the code and the tests above.

### The changed tests

| change | verdict |
| --- | --- |
| `fence` waits for the woken cell's last release | As strict. The old wait could never end, and the audit still demands one release for each admission. |
| `peak` allows 5 points fewer admissions | Stricter: it adds a condition and keeps the other two. It is a target, so missing it does not fail the run. |
| `clock-rates` sets `FAKETIME_FORCE_MONOTONIC_FIX` | As strict. It changes no clock's offset or rate. |
| Only preferred leaders run fast | Less strict, since no successor had the dangerous clock. Now two replicas of each cell run fast. |

`clock-rates` cannot show that a lease allows for the rate: 0.28% of a 10 s lease is 28 ms, well within a tick. No unit
test showed it either. `LedgerTest` now has one, which fails without the allowance.

### From outside

Throw-away Python scripts drove `up` over plain HTTP, and shared no code with the client or the audit. One made 355 checks
of the interface, and another tried six odd topologies. The third sent 60 queries a second, at about twice the estate's capacity,
to any node. Meanwhile it killed, paused and cut sites, leaders and links, killed the emulator and every node, and brought
replicas back with old and empty disks. It then checked its own record against each promise. In 11,015 queries and 60,839
requests, nothing was overbooked, changed, released twice or admitted on a guess. It found:

| finding | outcome |
| --- | --- |
| A cut-off leader answered 202 for two IDs that its successor had decided. The audit and `ReadsAreFresh` excused a 202 to a submit. | Fixed: a 202 needs a commit since the request. `ReadsAreFresh` now checks every 202. |
| That leader still led 8 s after the cut. So one that can send but not hear stopped its cell for as long as the cut lasted. `one-way` asks only that all is well after the repair. | [Fixed](replication.md#what-went-wrong). |
| `up` never got ready on a topology in several pieces, which `replay` accepts. | Fixed: the emulator joins them as a replay does. |
| A whole site, asked for at once after another cell had released it, was refused 7 times in 12, and never 0.2 s later. | Left, and documented. The cure would add a round trip to every `no_capacity`. |
| After the run, with the estate nearly empty, 148 of 277 ordinary queries were refused as `congested`. Half of the earlier ones had had a value of 10^9. | Much shortened. See below. |

The last one repeats in a replay of `day` in which, from the second to the fourth minute, queries are twice as large
and every other has a high value. This is the share refused in each later minute, when all values are 1 again:

| high value | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2% | 1% | 0% | 1% | 1% | 1% | 2% | 1% |
| 1,000 | 68% | 45% | 29% | 18% | 10% | 6% | 2% | 1% |
| 10^9 | 99% | 97% | 95% | 88% | 78% | 67% | 62% | 55% |

The first guess was the long memory of the usual value. Cutting that of its geometric mean from 10,000 queries to 200 left
the second row as it was, and brought the third only to 42% at its end. So it is probably the levels, which fall by a
fixed share each second however far they have to go. [Making them fall faster](first-prices.md#faults-that-other-tests-found) cut the spell to a minute or two.

### The check repeated, after the last fixes

The load average was 65 to 201. Two changes to the prices alone followed 534c3ce: 0e5fc0d and b13b504.

| run | commit | result |
| --- | --- | --- |
| All 16 scenarios, seed 47 | 534c3ce | No failure in 714,385 requests. `grab` and `peak` missed targets. |
| The outside scripts | 534c3ce | Nothing wrong in 356 checks of the interface, six topologies, and 10,896 queries under faults. |
| `simulate --first 200001 --seeds 20000` | 534c3ce | 4 seeds failed. |
| The same, and `mix` with seed 48 | 0e5fc0d | No failure. |
| The same seeds, and `grab` with seed 47 | b13b504 | No failure. `grab` missed as before. |

- In the four seeds an idle site refused a query for all of it as `congested`: the surcharge for a crowd applied to unused
  resources too. 0e5fc0d fixes that, and leaves the score of `storm` as it was. The seed that we traced failed in the pass after reopening.
- `grab` used 95% and 100% of the link with values of 10^9, but only 12% in each of the two grabs of value 1 that follow
  within seconds. It had used 96% to 99% with seed 1, on earlier prices. It does the same at 4b8afc1, so the last round of
  prices is not the cause. It looks like the spell after high values again. We did not confirm that, and it is open.
- In `peak`, one of three kills raised the p99 wait of unrelated queries from 341 to 1,174 ms, at a load average of 91. We did not
  rerun it. Of the queries that the elections held up, 90% to 94% were admitted.

## The check of 9f3203b

A new driver and checker were written in Python, from the promises and the public interface alone. They are not in the repository.

The driver sends single requests and batches to any node of the 12 sites, far above their capacity and with a tenant's
quota. It retries, sends conflicting queries, waits, renews, completes, cancels and abandons leases. Meanwhile it draws from 24 kinds
of fault: kills, pauses and cuts of leaders, agents, sites and regions, one-way cuts, blackouts, and old, empty and torn disks.
Three of them leave records on a bare majority, stop the leader, and damage the other holders.

| promise | what the checker holds | planted in a record, and caught |
| --- | --- | --- |
| 1 | Each cell's books, all histories together, and what clients were entitled to at one time stay within capacity. Placements obey their queries. | A reservation above a site's cores. |
| 2 | Every reply has the history's one decision. No read is stale, and no page of the history changes. | A changed decision, and a forgotten one. |
| 3 | Each admission has one release, and none expires within a `remaining_s`. At the end each resource can be taken whole. | A second release, a missing one, and an early expiry. |
| 4 | No admission uses what was down since its query was first sent, or for 2 s. | A part on a dead site. |

### Runs

The seeds were chosen beforehand. The code changed twice during the check, which then began again with the same seeds.
No run broke a promise or missed a target.

| commit | `faults --seed 60413` | 20,000 simulation seeds | the driver's queries, with three replicas and with five |
| --- | --- | --- | --- |
| ebadd38 | not run | not run | 26,310 and 23,093, with other seeds |
| 329cdf7 | `peak`, `grab`, `site-crashes` and `continent` | pass | 146,453, and not run |
| 46d2cea | all 16 | pass | 124,083 and 127,935 |
| 9f3203b | all 16 | pass | 125,054 and 132,746 |

The driver's last two runs made 1,369,991 requests under 62 faults. In each, all 56 resources and quotas reached 95%, and none
passed 100%. Of their 122,199 admissions, 23,728 were made while a site or link was down. Of 31,466 expiries, the earliest
came 1 ms after the promised time.

With five replicas, Ratis once refused an append that began at index 0 but named a later entry as the previous one. With three, an
appender once failed as it lowered a follower's next index. Every replica caught up all the same. The cause was not traced.

Earlier independent drivers broke no promise on 6d7e905, with 631,647 queries, nor on 85c87e0, with five replicas and 595,625. At
a226d60, all 16 scenarios passed with seed 8317 and missed no target, in 812,962 requests at load averages well over 100.
So the two misses of 534c3ce have not come back. The simulation's first run of 100,000 seeds was at b5c5408, and all passed.

### A leader that cannot hear

The guarantees said that it costs its cell about 8 s. `one-way` could not show otherwise: it heals the cut after 7 s, and has
no target of time. So the driver kept each cut until the cell answered, for up to 45 s.

| commit | cuts | median | over 10 s | longest |
| --- | --- | --- | --- | --- |
| ebadd38 | 24 | 8.2 s | 8 | 35 s, and once no answer in 45 s |
| 6d7c044 | 27 | 4.4 s | 0 | 10.0 s |
| 9f3203b | 14 | 4.5 s | 1 | 10.7 s |

In each of the first two rows, one cut missed the leader and cost 0.5 s.

Ratis's log showed [the cause](replication.md#what-went-wrong): the deposed leader's pre-votes kept restarting its followers' timers. A leader that
was not the preferred one also stepped down after 7 s in place of 3, since a survey blocked the same thread.

The first cure, 6d7c044, needed two round trips in each round of pre-votes. With replicas 900 ms apart, `up` then found no
leader in 180 s. f7e06c4 mended that. Distant replicas still seem to elect more slowly than before, in five kills each:

| `rtt_ms` | ebadd38 | 329cdf7, whose replicas are those of 9f3203b |
| --- | --- | --- |
| 410 | 3.7 to 5.1 s | 4.1 to 8.6 s |
| 600 | 5.1 to 8.3 s | 6.0 to 12.4 s |
| 900 | 4.3 to 8.9 s | 4.3 to 17.7 s |

Only `CanvassTest` guards these two fixes. No scenario would notice if either fault came back.

### The tests changed since d99493d

No scenario, simulation check or model changed, and the audit changed only in how it stores its evidence. These others did:

| change | verdict |
| --- | --- |
| A missed burst | Weaker, as the behaviour changed. The schedule was dropped after one miss, and now must be gone after three. |
| A schedule's carry-over to a new leader | It no longer asserted the next burst's time. A new test does. |
| Bursts with no schedule | Weaker: one exact case became fewer than 20 mistakes in 200 random ones. |
| `LeaderTest` | Two refusals got 600 ms, in place of 400 and 10, for the second look. Restored: only room that another cell holds is now doubted. |
| `ThrottleTest` | The wait must be half as long, but only in the last 5 s of 10. The earlier bound on open queries is back beside it. |
| `RoutingTest` | It skipped other messages while it waited for the news. Restored: each must come within 20 s, and only the echoes of standby probes are passed over. |
| `Receipts` calls a short stream short, whichever note comes first | As strict. A whole stream with a wrong checksum is still called changed. |

## Results against the targets, before five replicas were the default

All 16 scenarios pass with `--seed 60413`, and miss no target. Their audits cover 675,758 requests. Each ran once, on a
32-core AMD EPYC with up to three other clusters beside it, at the load average shown.

| scenario | target | measured | load |
| --- | --- | --- | --- |
| `grab` | Never above 100% of the link, and at least 90% used | Never above 100%. With values of 10^9, 99% is used in both grabs. With values of 1, seconds later, 96% and 100%. | 111 |
| `site-crashes` | Nothing stays reserved, and any whole resource can be taken | All 54 resources, from both sides. Each crash caught 38 to 79 queries in flight. | 47 |
| `peak` | The cell admits again within 5 s | 1.7 to 3.9 s, at 200 queries a second. Of the queries that it held up, 92% to 95% are admitted. | 68 |
| `peak` | Unrelated queries do not notice | For 5 s after: none is `unreachable`, and at least 98% are admitted, against 95% to 97% before. The p99 wait is 197 to 505 ms, against 227 to 702 ms. | 68 |
| `continent` | Both sides admit, nothing crosses, and all capacity returns | 1,489 admitted inside and 7,984 outside, none across. The first crosses 1.1 s after the repair. | 43 |
| `five-replicas` | Three of five admit within 5 s | 2.1 to 2.6 s | 83 |
| `fence` | The loan comes back, and not before its 60 s lease is out | 84.6 s after the fence, with `--seed 1` | 90 |

`grab` runs on prices as stale as the emulated WAN makes them. The simulation runs it on
prices that are 1 s stale. In `peak`, an unrelated query has its home, and its placement or the sites that it names,
in other cells. Power loss, and a monotonic clock that jumps, are not among these scenarios.

## With five replicas, lapsing loans and moves

The 16 earlier scenarios and `deaf-leader` each ran once at e7afac7a, with seed 1, four at a time. None failed. Two missed a target, both at their first fault, while the
load average was 270 to 390 on 32 cores: in `five-replicas` and in `peak`, no query of na was admitted within the sample. The other two cells met it in both. They were not run again.

A checker who wrote none of the code drove the cluster with its own client, and judged the record by its own rules. On the last three commits it sent 77,383 IDs in nine runs, through kills, cuts, lost and
restored disks, lapses, fences, moves and changes of topology. It found no broken promise, and caught 12 of 12 planted ones. Only one short run was on the very last commit. Earlier it found:

- A site that was moved from a cell that was fenced soon afterwards stayed partly withheld for a day, whatever the operator said of that cell's leases. Fixed.
- Deleting the pre-vote guard had left no test of a deaf leader. `deaf-leader` is one, and a cell admits again after 4.9 to 5.6 s.
- The planted bugs were allowed 2,000 seeds in place of 200. Restored.

The three tests of bursts that were listed as weaker went with their mechanism, and "small queries get in during a burst" has no successor.

## Budgets, guarantees and replacements

The ten scenarios from `moved-again` to `far-pool` repeat faults that were found by hand. Each ran once against the nodes of 00a83f6, where it failed, and once against the
rebuilt loans, where it passed, with `--per-minute 120` or 600 and load averages of 130 to 370 on 32 cores. `moved-shrink` first failed there too, through
[a fault of the audit](simulation.md#checking-from-the-holders-side). The audit by itself saw two of them on 00a83f6: 640 cores promised of 320 in `unheard`, and $50 of $25 in `lost-spender`.

`deaf-leader` allowed 20 s, though its fault cost 8 s in the median and under 5 s now and then. A limit on each cut cannot tell those apart, so it now cuts nine times, and
the median must also be under 6.5 s. With three replicas it was 5.0 s, of 3.3 to 6.8 s. With the leader planted to step down 3.5 s later it was 8.4 s, and the scenario
failed. The original fault was not put back.

The limits of `LoansAgree` and `EveryQueryEnds` now have planted bugs, in `LimitsOfChecksTest`.

## The check of 21568b1

A model that wrote none of the code made a new driver and checker in Python, from the promises and the manual. They are not in the repository.

The driver overloads nine sites in three regions over HTTP, with sizes drawn from the Alibaba and Facebook traces. It uses quotas, budgets, guarantees, leases of 1 to 130 s,
duplicates and replacements, whose answers it often ignores. Meanwhile it kills, pauses and cuts nodes, calls deposed leaders, loses a cell for 108 s, restores old and empty disks,
changes the topology, grows cells, and moves and fences in chains. The checker adds up what holders were promised at each moment, and compares every answer with the history.
At the end each cell must get each site, link and quota of cores whole. It caught 18 of 18 violations that were planted in a record.

| commit | seed | replicas | IDs | requests | admitted | faults, moves, fences | found |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 82bae3f | 7101 | 3, then 5 | 25,959 | 92,932 | 10,182 | 16, 12, 2 | a fault of the driver |
| a7fdaa8 | 7202 | 5 | 27,561 | 99,081 | 10,740 | 15, 12, 2 | nothing |
| a7fdaa8 | 7303, stopped early | 3 | 18,585 | 56,354 | 8,776 | 13, 1, 0 | a guarantee refused |
| a7fdaa8 | 7404, stopped early | 5 | 26,382 | 72,757 | 11,293 | 14, 12, 2 | nothing |
| 21568b1 | 7606 | 5 | 19,083 | 76,795 | 8,032 | 12, 7, 1 | nothing |
| 21568b1 | 7707 | 3, then 5 | 19,580 | 67,899 | 7,912 | 12, 7, 1 | nothing |

No run broke one of the four promises. The machine ran out of memory during 7202 and 7303. The last two runs had a shorter list of faults, for lack of time.

- **A guarantee was refused** once in 681 requests: 79.846 of its 80 cores were free. A borrower held more of the site than of its pools, as in 61 of 7,356 states of such loans,
  each time for under a second. 21568b1 returns them together, and none of 3,279 states showed it.
- **The driver's fault:** six leases on an absent owner's sites were lost, because it had cut off two of their cell's five replicas and then killed a third. It now leaves a majority.
  In the last two runs, all 10 such leases were promised at least 80 s of the owner's absence, through a change of leader.
- **A guarantee is not available at all times.** Of 1,146 requests for a whole one in the last two runs, 145 were refused while a fenced owner was outwaited, 7 during a move, and 8 within
  25 s of lowering the site. The checker excuses these, and also `unreachable`.

The check did not find the [deposed leader's fault](voters.md) in a7fdaa8, and calls deposed leaders on purpose only since then. Its kills during a cell's growth are timed at random, so it
probably missed the moment between a checkpoint and the voters. It tried no wrong clocks, no power loss, no change of day and no upgrade.

## Every scenario on e282304e

The first attempt ran five scenarios at once, and the load average reached 520. `calm`'s median wait was 7 s, and `each-site` failed before its first fault, since a small query at some site was not admitted within 10 s.
That attempt was stopped, and its nodes' logs were not kept. The second had the same seed, 7311, four at once, and nodes with only the quick compiler.

There `tenants` stopped when a call to the emulated WAN's controls got no bytes. The JDK's server closes idle connections after 30 s, and its client does not retry a PUT. The emulator now keeps none open,
and with that the same seed passed on 764e0308. At load averages of 100 to 350, `calm`, `each-site` and `failover` missed their time targets.

## The check of deadlines and spare

A model that wrote none of the code made a new driver and checker in Python, from the promises and the manual. They are not in the repository.

The driver overloads three cells of three replicas, with two agents and a relay at each site. Sizes are drawn from the Alibaba and Facebook traces, and compressed to seconds and megabytes.
About 60% of the queries have a deadline, their own or their tenant's, and their holders ask for speeds. Holders read real bytes through the relays. The emulated links are three times as
wide as the topology's, so only the relays can keep to the rate. There are quotas, a budget, guarantees, duplicates and replacements. Meanwhile it kills and pauses leaders, agents and relays,
pauses a cell's majority, empties a disk, cuts links, sites and regions, moves a site, and fences a cell.

| commit | seed | sites | IDs | requests | admitted | faults | GB read | found |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d013d481 | 8101 | 6 | 2,458 | 47,827 | 1,724 | 14 | 3.4 | a starved floor |
| d00555ce | 8202 | 9 | 4,861 | 100,953 | 3,267 | 20 | 6.1 | five more, and a slow refill |
| 7ef76e99 | 8303 | 6 | 2,368 | 48,336 | 1,710 | 14 | 3.4 | nothing new |
| 6b40bd78 | 8405 | 9 | 5,734 | 111,004 | 3,934 | 27 | 7.4 | a healthy link above its rate |

No run broke one of the four promises. The checker caught 15 of 15 violations that were planted in a record, in the first run and in the last. These are the last run's figures, at load averages of up to 174:

| promise | measured |
| --- | --- |
| `reserved` covers the floor, and quotas count full speed | No exception. All three quotas reached 100%, and the budget $2.3999 of $2.40. |
| No speed is under its floor | None of 77,524. |
| Speeds exceed a site's cores for at most 3 s | 1.8 s at most, and 2.2 s in an earlier run. |
| Spare goes on without a leader | From 3 s after each of seven losses, 32% to 92% of the cell's answers were above the floor. Before, 44% to 66% were. |
| A floor on a healthy route is served | At least 92% of it, in each of 2,355 windows of 3 s. |
| No link carries more than its rate | **Not held.** See below. |

### What it found

- **One frozen node starved the floors at its site's relay.** The relay always asked the same node first about a lease, and waited 5 s for it. So first reads waited that long, and reads on short leases broke while their holders
  renewed. 077ae66e asks the next node after 0.4 s, and the last two runs did not show it.
- **A link can run about a second ahead of its rate, if the wire is faster.** After a cut healed, one carried 1.40 times its rate for 2 s, and 1.02 times for 10 s. A link that was never cut also carried 1.39 times for 2 s, as a read of
  three hops resumed after a stall. Paced bytes had probably waited in the sender's socket buffers. See [the cure](relay-bursts.md). Over 10 s, no healthy link passed 0.96.
- **The retry of a broken read can get 402,** though it asks only for the missing bytes. That happened 9 times in 4,733 reads, all of several hops, in queries of 1 to 14 MB. Bytes that are lost on the way counted against the allowance. See [the cure](relay-broken-reads.md).
- **Refilling an emptied replica slowed its cell.** For 35 s the median renewal took 1.1 to 2.6 s in place of 0.05 s, 223 submits got 503 or 429, and then the leader was deposed. The load average was 99. The cause was not traced.
- **A floor also needs its relay to reach the query's cell.** With that cell cut off, three reads on healthy links stopped when their leases ran out at the relay, as the manual says.

The first run also showed capacity still reserved at its end. The driver had looked before the fenced cell's loans were due back, and it now waits for them.

The check tried no wrong clocks, power loss, upgrade, tokens, five replicas, workers or Spark. It judged floors only on reads with one route and at least 20 kB/s, from 1.5 s after the request, so it does not show that a floor is served within a second.
It checked that nobody else took guaranteed cores, but not that their tenant always got them, nor that queries ended on time. Later commits were not run.

## The check of the work on speed

A model that wrote none of the product made a new driver and checker in Python, from the promises and the manual. They are not in the repository.

The driver overloads six sites with single requests and with contested batches of 500. Sizes come from the Alibaba, Facebook and CTC traces. Some queries have extreme numbers, odd Unicode, or 256 inputs,
and retries spell their JSON differently. There are quotas, a budget, guarantees, deadlines, waits, duplicates and replacements. Old IDs are asked for again at every node, during the faults and after them.
Each answer is compared with all others and with the history. At the end each cell must get each site and link whole.

It kills, pauses and starves leaders, kills sites and all replicas at once, and empties or restores a replica. With three cells it also reads through relays, kills and pauses them, cuts links and sites, loses packets, moves sites and fences a cell.
No run had all of these. Two of the three cells have five replicas, and so has a single cell. The three-cell runs used only the JVM's first compiler.

| commit | seed | cells | IDs | operations | admitted | faults | load average | found |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b563ef6e | 9102 | 1 | 66,830 | 208,045 | 29,367 | 3 | about 95 | nothing |
| b563ef6e | 9201 | 3 | 26,557 | 118,886 | 15,152 | 12 | 60 to 100 | a guarantee refused, and floors behind |
| e282304e | 9202 | 3 | 49,037 | 224,196 | 28,777 | 18 | up to 845 | the same, and one floor too low |
| e282304e | 9304 | 1, with TLS and tokens | 253,659 | 764,162 | 100,976 | 8 | 120 to 190 | nothing |
| e282304e | 9405 | 3 | 18,808 | 77,600 | 11,457 | 8 | 130 to 210 | a guarantee refused |
| 81f3c83f | 9506 | 3 | 41,655 | 173,289 | 25,703 | 9 | 80 to 185 | nothing |

No run broke one of the four promises. The checker caught 20 of 20 violations that were planted in the record of 9202. Two more runs were stopped at their start, for faults of the driver.

| promise | measured |
| --- | --- |
| No ID is forgotten or decided twice, and a record reads the same everywhere | No exception. In 9304 the emptied replica, and then the restored one, went on to lead. |
| Nothing is overbooked, over its quota or over its threshold | No exception. Every site reached 99.9% under load in 9102, and the budget reached 88% in 9405. |
| A wait is not ended early, and outlasts a change of leader | No exception in 1,105 waits that ran out. One that ran out during a fault had 8 s from the repair. |
| A tenant's token cannot touch another's ID | None did, in over 200 rounds of eight operations. |
| No link carries more than its rate | At most 0.25 s ahead, and 0.03 s in the last run. Over 10 s, none passed 0.94. |
| A broken read can be resumed | 47 finished after a failed try. No byte of 2.9 GB was wrong, and no read got 402. |
| A floor on a healthy route is served | **Not held on a starved host.** See below. |

### What it found

- **A whole guarantee was refused** in 3 of 449 requests, apart from three during moves. In the one that was traced, 53.6 of 60 cores seemed free while three cells raced for the site's shared cores, and the owner lent the
  guaranteed ones 0.12 s later. Such a query now waits a moment. None of 538 was then refused for lack of room, but seven were `unreachable`.
- **Floors on healthy routes fell behind.** They got under 80% in 5 of 274 windows of 3 s in 9201, all in its first seconds, under a CPU quota. In 9202 it was 42 of 851, with 43% at worst. The manual warns of starved relays,
  but the cause was not shown. In the last two runs, each of 321 windows had at least 94%.
- **A refill slowed its cell, because of the emulated links.** Renewals took 2.5 s in place of 0.23 s. The emulator leaves control traffic 5% of a link, here 2.4 Mbit/s, and the refill filled that. The manual asks for 7.
  From 9405 on the emulated links were 100 times as wide as the topology's, in place of three, and renewals took 0.22 s in place of 0.14 s. The last check's slow refill may have had the same cause. A refill does not limit its rate.
- **One floor of 2,756 was too low for the time left.** Its submit had taken 2.9 s to be decided behind that refill, and only 1.4 s of that counted as waiting. The rest was probably spent on the way.
- **Three appenders failed on assertions in Ratis,** about a follower's next index. No answer was affected.
- **A replica that was being stopped logged that it would repair itself,** since its interrupted check of a checkpoint looked like damage. Nothing of that is stored.

The check tried no slow disks, wrong clocks, power loss, upgrade, workers or Spark, and too few IDs to fill the filter. The driver made about 2,000 queries a second at most, far under the peak.
It did not check that speeds fit a site, or that queries ended on time. Only the last run was on the last commit, and it had no fence, refill or restart of all replicas.
