# Tests that changed with the third release

A test that changes with the code it guards can hide a fault. So someone who had changed none of them compared each existing test,
simulation check, audit rule and fault scenario with its form in the second release, 00a83f6. The verdicts come from reading the
differences. No old planted bug was dropped but one, for feature level 0, and it has a successor.

## Weaker than they had to be, and repaired

| test | what had changed | now |
| --- | --- | --- |
| `EveryQueryEnds` | The loss of any cell let an heir withhold any amount of any budget. | Only the former owner's loss does. A lost borrower adds just its loan. |
| `ReleasedOnce` | A replaced query could stay in the books at every feature level. | Only from level 2. Below it, the books must be exact, as the older replicas' are. |
| `SimulationTest` | Sets of 1,000 and 400 seeds became one of 1,000. | 1,400. Half have budgets and guarantees, where 200 did. |
| `LedgerTest`, a fenced cell's loan | It had moved from level 1 to level 0, at which nothing is decided any more. | Level 1 again. |
| the relay's folders | A path that begins with a slash was lost when the table moved to `ExposedFoldersTest`. | It is back. |

## Looser, because the right behaviour changed

- **`ReleasedOnce`** lets a replaced query's room stay until its lease would have run out. That it goes once the holder has heard is checked only by scripts:
  `ReplacedLeasesTest` and `ReplacementTest`. It now checks pools and bills, which it used to excuse.
- **`EveryQueryEnds`** does not ask a cell that knows of its own fence to take new sites into use. No cell listens to that one, so the old demand was wrong.
  Its leases must still end. A fenced cell's loan of a budget must be back only in a later month, which three in ten seeds with budgets reach.
- **The audit's accounts** book nothing for room that a replacement may have kept with a site's former owner, since no event says whether it did.
  Overbooking by that much is found only from the clients' records.
- **The audit's entitlements** end when a request is sent whose answer shows the lease ended. An early expiry is still found by its own rule.
  A replacement that nobody heard of no longer ends the old query's entitlement, which is stricter.
- **`TenantPromisesKept`** judges guarantees by what holders were told, and no longer by events. It skips budgets once dates have disagreed.
  It runs on every seed, where it ran in five scripts. `HoldersFit` is new, and holds a replaced query's promise only from level 2.
- **Level 0** is gone from the random estates, `AmendmentTest`, `WireNamesTest`, `ReplayLossTest` and `LedgerTest`, with the code that decided at that level.
- **The `tour` scenario** now has tenants, so its last claim of a whole site leaves out the guaranteed cores.

## As strict, or stricter

- `NeverOverbooked` takes an admission's owners from the topology at its event, where it learned them too late. It excuses the same lapses, and no longer a site
  for the lapse of its pool.
- `ReplacementTest` expects the old room to be kept, and makes its old assertions after the holder has shown that it heard.
- `LateInputsTest` allows one record, the note of the sender's progress, since gossip without a status is no longer heard. It still forbids the return.
- `LedgerTest` and `ReadsAreFresh` ask `held()`, which is what `mayRun()` used to mean. `DraftsTest` has the same figures through new methods.
- `AmendmentTest` also demands that a shorter wait closes nothing again. `OneConfigPerVersion`, `OldNodesCanRead`, `deaf-leader` and the upgrade check gained rules.
- The usage, report, page, relay and Kubernetes tests follow new wording, figures or places.
- `TestCell` asks again after a 429, as a client does, and every decision is still checked. `RatisInternalsTest` only gained cases.

## Left as it is

`aBurstRaisesNoPriceOfAnUnusedResource` names one seed. The simulation now draws its dice differently, so that seed is another run, and nothing shows that it
still has the burst.

## The two releases' ledgers

The simulations of both releases wrote the level-1 logs of 98 unused seeds, 114,070 batches in all. Both ledgers applied them, and agreed on every kind of outcome,
reservation and lease, and on the order of events. For the older release's 93,882, so did a ledger that was read back from its snapshot at every seventh batch.
This was a throwaway program, and no test repeats it.

## After the review

Three more tests changed. A model that wrote none of them read the changes, and did not run them.

| change | verdict |
| --- | --- |
| `LearnedPricingTest` no longer asserts that the first release is told nothing | Weaker, as the behaviour changed: an upgrade from that release now stops every node, so it is never a peer. Its figures must still be ignored. |
| `GoldenFolderTest` expects 14 events in place of 13 | As strict. The count is still exact, the last must be the rise of the feature level, and the checks of stored decisions are the same. |
| The Spark trial's count of a sharded table gives a schema | Weaker. The result and the sites are checked as before, but no longer for a read by path. The check failed because a task really ran at another site, to infer the schema. The manual now says so, and the product did not change. A Parquet footer holds columns' least and greatest values, so this may matter for residency. That was not tried. |

## With deadlines and spare

A model that wrote none of them compared each existing test and trial at 343bb59a with its form at 6b40bd78. The verdicts come from reading the differences.
No test was removed, and `PipelineTest` did not change.

### Weaker than they had to be

| test | what had changed | now |
| --- | --- | --- |
| `RelayIT` | Its least time for a read became that of the link, to which the emulator holds any sender. So it no longer tested the relays' pacing. | Repaired: the emulated links are 100 times as wide as the topology's. |
| the simulation's clients | They accepted a refusal of `finish_within_s` as bad input at any feature level. | Repaired: only below level 2. |
| Spark's `demo` | A link had to keep to its reserved rate, and now to its own, which the emulator enforces. | Not repaired. That half cannot fail. An unplanned link and too many bytes are still caught. |

### Looser, because the right behaviour changed

- **The audit and `score.py`** demand the floor's share of what the parts need, in place of all of it. Both refuse a floor under 1 without a deadline, so other queries are held as before.
- **`RelayTest` and `ChangingFilesTest`** keep their assertions, but run on links with no spare, where a floor is still a ceiling. Their reads are no longer tried at a link's full rate.
  New tests cover that rate, and the allowance of a query on spare.
- **The simulation** gives every third seed deadlines, and still runs 1,400. So 933 have none. The three seeds that tests name are among those.
- **`load --execute`** calls a query with a deadline late by that deadline. The rule for others is the same.
- **Spark's `sizes`** no longer reports how many statements were resized. That was a figure, and no check.

### As strict, or stricter

| test | verdict |
| --- | --- |
| `StalledReadersTest` | Stricter. The test that had failed now and then keeps its body and its limit, and the relay was changed. One case is new. |
| Spark's `safety`, the count of a sharded table | The weakening of 6c71cfb is undone: it reads by path again, with no schema. Files are now also watched outside tasks. |
| Spark's `safety` and `faults`, their links | They run at 30 and 5 Mbit/s, in place of 100, so that the transfers which they interrupt still take seconds. For `faults` that is exactly the share that it used to reserve. |
| Spark's `safety`, resizing | It demands that the same inputs be admitted twice, since two admissions are now usual. |
| Spark's `overload` | The arrivals, seed and 15 s are the same. Tollgate is now told the deadline, and plain Spark may cancel what has missed it. So its figures do not compare with earlier ones. |
| quotas in the simulation and the audit | Stricter: they count full speed. The two share `FullSpeed`. |
| `AllCapacityReturns`, `PlantedBugsTest` | The same conditions, and the same 200 seeds. |
| `SlotsTest`, `SecurityTest`, `SchemaTest`, `PureCoreTest`, `SimulationTest` | They only gained cases. |
| `ReportTest`, `PermitsTest`, `DriverTest`, `WorkerTest` and the rest | The same figures, through new names, signatures or ports. |

No fault scenario has relays. `SpareLinksTrial` does, but CI does not run it, and two of its checks fail: see the [independent check](fault-tests.md#the-check-of-deadlines-and-spare) for the same excess.

## With the work on speed

A model that wrote none of the product compared each existing test, trial and checker at d6ff2033 with its form at 81f3c83f. The verdicts come from reading the differences, and from running `DraftsTest`.
No test class was removed. The audit, the simulation's checks and the scripts of the earlier `faults` scenarios did not change.

### Weaker than they had to be, and repaired

| test | what had changed | now |
| --- | --- | --- |
| `DraftsTest` | It had moved to fixed prices and one reachable site. So no test compared a draft with a fresh plan at the default prices. | A new case does, with two sites, and also prices the draft again. The same model wrote it, and the product passed it as it was. |
| Spark's `overload` | Every cancelled job counted as stopped for its deadline, even one that Tollgate had cancelled for a lost lease. The counts of statements on time were not affected. | Tollgate's own cancellations count as failed again. |

### Looser, because the right behaviour changed

- **`DraftsTest`** no longer demands that a draft fall once a hundredth of its site is booked, or that large queries go undrafted. A draft must have a fresh plan's cost, and fall once that has risen by a twentieth of its value, or it no longer fits.
- **`load --execute`** streams the data of a query with a deadline for its running time, as `replay` does, and not for its planned time. So such a query that ends early moves fewer bytes.

### As strict, or stricter

| test | verdict |
| --- | --- |
| `DeadlineReplayTest` | The same traces and seeds keep the checks of floors and capacity. That some query runs on spare alone only showed that the trace reached that case. It is now demanded of a second trace, twice as dense, which gets the other checks too. |
| `WaitingTest` | The bound on the large query's start has a second term. It is larger only in the two new cases. |
| `LeaderTest` | Stricter: a 202 must also say how long the query has waited. |
| the simulation | Some seeds gain stalls and sick nodes, from dice of their own. Half of the runs that had no rough weather now have stalls. |
| `slow-disks`, `starved`, `bench leader-loss` and `site-loss` | They are new, and were changed after their first runs. Stricter: a disturbed baseline no longer passes. |
| `steady-lead` | Its 10 s now count from when the disk hangs, and not from just before the call that hangs it. |
| Spark's `demo` | Stricter on the whole. Its check of a link's rate could not fail, and now catches planted relays. It counts from a transfer's start, so a burst after a slow start would pass. |
| the model `terms.pml` | It gains early pins and two planted bugs. Without `EARLY` it takes the same steps as before. |
| `DiskHistoryTest` | Stricter: both stored forms, another replica's files, and 25,000 IDs after a restart. |
| `ProposalTest`, `ReplicationTest`, `ConnectionTest` and the rest | The same assertions through new signatures, or only new cases. |

The replicas' tests that set their own sizes take checkpoints with no gap between them, as before. So they do not try the default gap of 3 s.
