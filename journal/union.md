# Uniting 0.5.0 with the unreleased features

## The problem

Two lines of work began at 0.4.0 (529ccf88), and neither had the other's changes.

| line | commit | files changed | what it has |
| --- | --- | --- | --- |
| **the release**, 0.5.0 | 9e0cba91 | 1,265 | Bug fixes, and feature level 4 |
| **the features** | 55539368 | 1,539 | [Deadlines, preemption, nested tenants, archives, standbys, restores, Iceberg, and work on speed](work-after-0-4-0.md) |

The features were one commit, and had put their formats at level 3, which users already ran. A merge left 507 conflicts in 187 files, without counting the model, the formats or Spark.
The larger danger was in the files that merged cleanly. New code went round about fifty fixes, often with no marker and no failing test.

## How it was merged

| option | verdict |
| --- | --- |
| Land them in seven slices. | Lost, by estimate. One commit must be cut by hand, and a release between slices would need a level of its own. |
| **Merge once, on a branch, after listing the fixes at risk.** | Chosen. |

1. The features were already an ancestor of the release, with none of their tree, so `git merge` did nothing. `git merge-recursive 529ccf88 -- HEAD 55539368` does the real merge.
2. Models read both diffs, and listed each fix that the other side's code would undo. A trial merge of the core showed a part of them as failing tests.
3. The model and the formats came first. Fourteen capabilities went to level 5. Thirteen had merged cleanly at level 3, where an upgraded leader would have packed a log that 0.5.0 cannot read.
   `DEADLINES` was at 3 on both sides, so no diff showed it.
4. The modules followed side by side. Each listed fix was to get a test that fails without it.
5. A model that had written none of it compared both sides' tests with the union's, by name and line by line, and looked for each listed fix in the code.

Level 4 is frozen. 3,000 random logs of 400 batches gave the same digests, outcomes, events and snapshots here as in a build of 0.5.0.

## What was solved twice

| problem | kept | why |
| --- | --- | --- |
| The waiting line, and holds | [The features'](one-line.md) | Weights and deadlines need it, and it keeps holds out of loans. Until level 5, no room is held across cells. |
| A leader too slow to judge a site | The release's wait | It keeps the query. The other answered 429 at once. |
| Whom to shed in an overload | The release's `Backlog` | It is the released fix, and weighs a query by its size. `RetryWindow` solves another problem, and stays. |
| Dividing a quota among cells | The features' `QuotaDivision`, with the release's `Doubts` | The release had not changed the division, only the reason that a refusal gives. |
| Idle guarantees | [The features' lending](lending-guarantees.md) | Otherwise 80 idle cores of 100 leave others 20. |
| When a resumed lease's old promise ends | The release's | The other changed a rule of level 3. |
| A slow replica as leader | The features' `Checkup`, with the release's growing wait and rotation | It acts sooner, and covers full disks. `Pace` stays for peers of 0.5.0, which report no vitals. |
| Comparing copies of a file | The release's | It is the later form, and its header is in use. |
| Marking a damaged disk | The release's `bad-block` | It is released, and now covers segments. |
| A waiter that nobody asks for | The release's `not_asked` | It is released. |
| Spark's caches after a refusal | The release's `Recaching` | The other read stack traces. |

## What the merge undid

These were foreseen. The table has those that did most harm, or were hardest to see.

| the fix | what went round it | now |
| --- | --- | --- |
| No false refusal while a cell is cut off | Sparse gossip rebuilt messages through short constructors, and dropped the new fields. The doubts knew no parents. | The fields are passed, and those constructors are gone. |
| Replicas compare their ledgers | Any follower uploaded what the archive lacked. A parted one made it say `CANCELLED` of a completed query. | [Only agreed events are archived.](archiving-only-agreed-events.md) |
| Old events enter the digest | Replicas trimmed them in their own time, so sound ledgers would part. | Nothing is archived until that pass has ended. |
| Every field is in the digest | Run limits, the archive's mark and implied shares were not. | Each is added when it is set, so older digests stand. |
| A disputed leader does not serve | It could bring in a standby, and so change the count. | It changes no voters. |
| A release is shown only once its pin is gone | Reads of settled and archived IDs took a new path. | Both wait. |
| Python's stand-in renews the lease | Its renewals outlasted a rigid grant, so preempted work would run on. | The grant caps them. |
| A worker's driver may reconnect | The check for the driver compared two types, and was always false. Every job would fall to its floor. | It compares connections. |
| A line of replacements has one bill | A handwritten JSON writer left the line out. | It writes it. |
| A resumed read is charged once | The relay remembered 16 reads, and Spark now opens 24. Honest scans were charged 1.9 times. | It remembers all open reads. |
| A write's task never runs twice | Taking a core back killed it, and Spark ran it again. | Only repeatable tasks are killed. |
| Spark writes no single copy of a folder | The guard refused Iceberg's writes. | [The guard is gone](spark-refusals.md), for a check at the start. |
| Trino's limit fits the lease | `max_run_s` can end a lease sooner. | It must fit both. |
| Holds outlast a query that passes through | The new line did not know that fix. | [It took three mends.](one-line.md) |

These were found only while merging, and none was released.

| bug | found by |
| --- | --- |
| [NEW3040](bugs/bug-NEW3040-stale-loan-of-a-guarantee.md): others kept a guarantee's cores from its slowed tenant | A rewritten test |
| [NEW3041](bugs/bug-NEW3041-drafted-refusal-outlives-its-figures.md): a refusal that was planned ahead outlived its figures | Reading |
| [NEW3080](bugs/bug-NEW3080-restore-loses-corrections-of-dates.md): a restore lost corrections of dates | Reading |
| [NEW3081](bugs/bug-NEW3081-usage-beside-the-last-release.md): usage was wrong beside nodes of 0.5.0 | Reading |
| [NEW3082](bugs/bug-NEW3082-old-leader-skips-a-new-field.md): a leader of 0.5.0 skipped `preemptible`, and admitted a firm query | A mixed cluster of real nodes |
| [NEW3100](bugs/bug-NEW3100-what-if-refuses-a-weight.md), [NEW3102](bugs/bug-NEW3102-a-restore-speaks-for-other-cells.md), [NEW3103](bugs/bug-NEW3103-a-bucket-on-kubernetes.md): `what-if`, `cell restore` and the Kubernetes manifests | Reading |

[NEW3101](bugs/bug-NEW3101-relay-serves-iceberg-manifests.md), in which relays served Iceberg's manifests, was in 0.5.0 too.

**The lesson.** Most of these have one shape: one side added a rule at a place, and the other added a second way past that place. A short constructor or a handwritten writer is such a way.
`JsonWriterTest` finds fields by reflection, and so caught its case with no change.

## The tests

The release had about 2,260 test methods and the features 2,160. The union had 2,740.

### Deleted

| tests | the mechanism that went | what covers its purpose |
| --- | --- | --- |
| `OffersTest`, 3 | `Offers`, the release's budget of failed plans | `PlansOfALongLineTest` |
| The release's `RankedQueueTest`, 2 | `FairOrder` | The features' test of that name. It had fewer tenants and steps, so the larger cases were put back. |
| `OldCheckpointReadingTest`, 8, and `SharesOfALineTest.aCheckpointWithManyReplacedLeasesIsCopiedOnlyOnce` | [The search among an old checkpoint's readings](old-data-migrates-once.md) | `OldDataTest`, `LedgerMigrationTest` |
| Three rows of `FindingsTest`, and an assertion each in `OldBillsTest` and `VersionNumbersTest` | Running beside 0.4.0, and deciding below level 4 | The simulation's `OldDataTest` |
| `TopologyTest`, 3 | [The guess about a change with no version](bugs/bug-NEW2100-late-change-behind-a-proxy.md) | Two tests of the refusal |
| `ModelSaveTest`, 21 | [Undoing a refused save](spark-refusals.md#saved-models) | Its new cases |
| `BucketsTest`, 12 | [Keeping Spark's buckets](spark-refusals.md#buckets) | Its new cases, and the trial's `Layouts` |
| `JobGateTest`, 5, and the trial's delete in a task | [`GuardedFileSystems`](spark-refusals.md#copies) | `ReadOnlyCopiesTest`, and the trial's `Copies`. Nothing stops a program's own write to a folder that is kept at one other site. |
| `TrueFiguresTest.analysesThatCountOnlyFullSpeedRefuseDeadlines` | That refusal | The analyses' tests with deadlines |
| `DefaultDeadlineTest.itSparesAHolderThatCannotSlow` | The holder's suffix `+speed` | The cases for `can_slow` |
| The features' `SupersededPromisesTest.aResumeStopsWaitingOnce…` | Its rule at level 3 | The same steps, as a row at the latest level |
| An assertion in `ActivityTest` | `unattended` | `PausingCallersTest` |
| The features' expected failures for W29 and NEW610 | None. The release had fixed both, W29 by another reason and not by other shares. | `FalseRefusalsTest`, `UserInputTest` |
| The features' twins in `LineAcrossLeadersTest`, `ThrottleTest` and `RequestBodyTest` | None | The release's forms |

### Changed

| test | the change | judged |
| --- | --- | --- |
| `NoisyNeighbourIT` | The features had given it five times as long, and retries. | The release's file is back. |
| `GuaranteedSpareTest` | Others may use an idle guarantee, and keep it for 0.5 s. | Weaker than the release's, since the rule was [changed on purpose](lending-guarantees.md). |
| `IntakeTest` | The features' two floods are five times as large. | They pinned a threshold that is gone. The release's cases are unchanged. |
| `SlowVotesTest` | The slow replica hides its slowness. | Otherwise it is never handed the lead, and the test would show nothing. Its limits are unchanged. |
| `TwinLedgers` | Once IDs are archived, only the twin that forgets them must give the same outcomes. | Both still must have the same events, digest and fields. |
| `StoppedCellTest` | The old cases run at level 4, and new ones at 5. | Stricter. |
| `RandomRecords` | It draws again only the field that was refused. | It draws from the same values, but a seed gives other records. |
| The simulation's seeds | Old estates begin at level 4, or 3. | A seed runs differently from either side's. NEW2497's no longer shows it, so that test is a script now. |
| The Spark trial's `Hold` | Its markers lie beside the folder. | No limit or timing changed. |
| `ArchiveIT` | The archive may have 80 MB, up from 70. | It grew by 11 MB, which is the S3 client. |

The Spark trial's `speeds` still asserts that a transfer takes under half the time that its reserved rate would. It took 0.3 s of an allowed 42 s.

## Its rate

**The union is commit a157dd1c. Later gains are measured from it.** `bench contested` ran on a quiet machine of 32 cores, in turn with 55539368, three times each. Every audit was clean.

| decisions a second | 55539368 | the union | ratio of medians |
| --- | --- | --- | --- |
| as merged (0cb7e125) | 49,450, 49,950, 49,500 | 38,000, 42,150, 42,900 | 0.85 |
| with no streams for a short lease's release (a157dd1c) | 47,400, 54,350, 55,600 | 48,950, 49,600, 47,100 | 0.90 |

The aim was 0.9, and it is met only within the noise. The two rows ran on different machines, so the change's own gain is known only from a profile of `leader.LeaderRounds`, where `EndedPins` took 4% of the leader's thread.
That thread is the limit on both sides, at 90% busy. It takes 18.4 to 19.5 µs for a decision, against 16.2 to 18.8. The profile shows the rest spread over many small fixes, of which `Intake`'s count of each tenant's backlog is 2%.
The leader's applying thread takes 16 µs against 12, since it now decodes its own batches and digests them. It is 53% busy, so it is not the limit, but the leader's thread gets cold objects from it. That share was not measured.

## What is not measured

At the time of the merge, none of these had been done.

- The figures for other rows of `bench`, scale, deadlines, the archive and standbys were measured on the features' commit. The running sums in the digest, and a leader's extra polls for the archive, have no measured cost.
- The replays of real traces with `max_wait_s` were not repeated after the holds changed.
- Nothing ran on several machines, or against Amazon's S3.
- Iceberg was not run under Kryo. By reading, its tasks send only rows of bytes and Spark's own broadcast of settings as data.
- The crash points of archiving, and Spin's full runs, were left out.
- Some fixes have no test of their own: a disputed leader's growth to five voters, the reporting of an `Error` in the threads that trim and index the history, room that is owed by weights in a plan, and the floor in a shrink's plan for silent sites.
  A restore's corrections of dates are tested in parts only.
- A rigid Spark statement was not run. If its task ignores a kill while the driver is frozen, it can compute for about half a second past its grant.
