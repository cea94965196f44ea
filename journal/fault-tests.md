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

### In disks and files

Each ran once, with seed 1, on four busy cores. The builds are not committed.

| scenario | planted bug | result |
| --- | --- | --- |
| `damaged-files` | `Manifest.verify` checks nothing | Caught: the damaged table was never repaired. The other files have checksums of their own, which were left in, so those steps have yet to catch a bug. |
| `slow-disks`, as it was | Ratis's queue is on, and `AppendGate` is left out, as in [RA1](bugs/bug-RA1-acknowledged-and-never-stored.md) | No verdict. The run failed before its first round, as a slow follower stopped answering. The cores were overloaded, and there was no run without the bug to compare. |
| `slow-disks`, with its new step | A follower acknowledges before its sync | Caught at the new step: no replica had an entry that had been committed, and the cell stopped. The three rounds before it had shown nothing, but the audit could not be made. |
| The same | None | It passes. |

The rounds never killed a follower that had the only other copy, so what it had acknowledged always reached its disk in the end. The new step, which runs twice, cuts one follower off, kills
the other together with the leader, and empties the leader's disk. Nothing else in the scenario changed. The last two runs had `--cells 1 --per-minute 1200`, to fit the cores.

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
No planted bug yet shows that `LoansAgree`'s 60 s after a fence, or `EveryQueryEnds`'s 40 s for undecided queries, can fail.
