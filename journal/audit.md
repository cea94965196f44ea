# The audit: sound without clocks

The audit has to find broken promises in runs with crashes, cuts and skewed clocks, and never cry wolf: a checker with
false alarms gets rerun until it passes. It cannot trust an event's time, which comes from a leader's wall clock.

## Ordering

A general linearizability search was not built. It is needed when the order of operations is unknown, and here each cell
publishes its order. What remains is to tie that order to the client's clock, which takes linear time:

- A reply that shows event n proves that the cell had reached n by the reply's arrival.
- A 404, a held lease and a `remaining_s` each claim that some event had not happened by a certain time.

Three checks become one comparison: stale reads, leases that come back to life, and early expiry. It is also stronger
than checking each ID alone. A client that never looks at an expired lease again has no evidence about that ID, but any
later event of the cell that it saw dates the expiry.

## Alarms that the obvious check would raise

| obvious check | why it is wrong | what is done |
| --- | --- | --- |
| Both sides of a loan have equal counters. | Cells are read at different times, and news is late. | Every cell is read twice. What one had heard by the first round, the other must have logged by the second. |
| An entitlement ends with the reply to the completion. | The room is rightly given to another before that reply arrives. | It ends when the completion is sent, answered or not. |
| An entitlement lasts for `remaining_s`. | An operator may cancel. | If the ending is in no record, it lasts only as long as the lease was seen held. |
| A neglected lease is gone after `lease_s` and a margin. | Lease time stops in an outage, and a lost renewal may arrive late. | Only seconds with a prompt answer count, and each lost renewal allows another lease. |
| Nothing at a cut-off site is admitted. | Both sides of a cut go on admitting. | A placement must lie on the side of its cell's majority. |
| Records are merged by their times. | Machines' clocks differ. | Each record has its own clock, unless a bound on the skew is given. |

## Wrong guesses

- "Read each history until a page is empty" never ends while another client keeps the cell busy. Reading the code for the
  case of several clients showed it. The audit now first finds a number past which a page is empty, and reads to there.
- The test of a restored disk expected a changed decision, and on one seed the audit reported only lost ones. The audit was
  right: no client had asked for those IDs again. The changed decision has a test of its own.

## Trials

On the 12 sites with the emulated WAN, 10,072 queries of `ocean` ran through a paused site, a continent cut off for 12 s
and a link cut one way, with 2% of the leases abandoned. There were 61,176 requests, 1,861 rejections as `unreachable`, and
no alarm. `LoadIT` lists an outage that did not happen, and the audit then reports the fourth promise broken.

## Size

Holding every ID's facts on the heap was not tried, since the aim is millions of decisions. They are split by ID into
files. The first version took 47 s for 374,131 decisions, on a 32-core Xeon with a load average of 44. A profile put 57% of
the audit's own thread in reading the record, so that now runs on all cores. A later run took 52 s, but in a heap of 256 MB
and as a new process, so the gain is not yet measured. The histories are still checked on one thread, which is the next
thing to change.

## Time and memory

The evidence is split by ID into 509 temporary files, which are checked one at a time. Memory goes to the live
reservations, one such file, and the entitlements of the busiest resource.

Two million admissions at one site take 54 s in a heap of 512 MB, without the parsing and fetching:
`./mvnw test -pl tools/audit -am -Dtest=AuditBenchmark -DargLine=-Xmx512m`. With them, `tollgate audit` took 52 s in a heap of
256 MB for 374,131 decisions of the `day` workload and a record of 896 MB. Both ran on a 32-core Xeon with a load average
above 40 from other work.

## What it checks, in full

1. **Capacity.** Reservations and loans stay within capacity, both in the histories and as the clients were told. Each placement obeys its query.
   Tenants keep their guaranteed cores, and stay within their own and their parents' quotas and budgets over all cells, fenced ones too. A replaced query counts until an answer has shown its holder
   the replacement, or its time has run out. A named holder's query counts until it is ended under a name, whoever else has ended it. A holder that resumes a query is not told to start beside an earlier one. `may_run` comes only with some `remaining_s`.
2. **Durability.** Each ID has one decision, and every reply agrees with it. No read is stale, and none names a holder that an earlier reply had shown superseded.
3. **Release.** No admission is released twice, no lease expires early, abandoned leases do expire, and none outlasts `max_run_s`.
4. **Reachability.** No admission uses a site or link that was down throughout its request. This needs `--outages`.

Bills count by their events' dates. Otherwise it trusts no server's clock: once a reply has shown a cell's event, every later request must see that event.
`PlantedBugTest` and `TenantsTest` show it catching bugs against each promise.

Decisions that a [restore](../docs/restore.md) lost are counted. The audit checks that such an ID gets no second decision, and never reads as undecided. It cannot check such an admission against any capacity.

A false alarm can also come from records that lack an earlier holder's ending of a resumed query, or the resumes of a name that is used twice. The Java client works `may_run` out for itself, so its records do not show the server's.
