# Where a Spark statement's time went

## The problem

Over round trips of 90 to 220 ms, six TPC-H statements took 128 s with Tollgate and 44 s without. With no delay, all 22 took 80 s and 38 s.
A tester that was a model measured that on c850545e, with the scripts from which `testing/spark/run far`, `near` and `far-overload` were made.

**But for [the quiet runs](#on-a-quiet-machine), every figure below is one run on 4 cores of a busy 32-core machine, with a dozen JVMs on those cores. They show where time goes, and are no result.**
Only [the wait beside the data](#waiting-beside-the-data) has been timed alone, also on a quiet machine.

The limit is the busiest link's bytes over its rate, plus a round trip or two for each stage. The six move 43 MB in 17 stages, which is under 3.5 s of a link and 3 to 5 s of round trips.

## What the logs showed, and what changed

| cost | change | seen |
| --- | --- | --- |
| A far task fetches its stage's code and each scan's Hadoop settings as broadcasts, in about four round trips each. | Both travel inside the task. | A far task that only deletes files took 0.6 to 1.0 s, and now 0.14 to 0.25 s. Statement 6's far scans took 1.8 to 2.1 s, and 0.7 s with this and more cores. |
| A site's shuffles ran one after another, a rule from before `Slots` could limit tasks. | Spark's scheduler runs them side by side. | |
| Each small table was copied by a job of its own, one file at a time. | One task copies eight at once. | |
| The next stage waited while the driver asked each far relay for its byte counts. | The last tasks bring them. | |
| The last stage of statement 1 ran four jobs for four rows. | With one core it skips its shuffles. | 1.4 s, and now 0.2 s. |
| Nearly every work had one core, since it would end within `targetSeconds`. | A brief stage takes idle cores, and a stage's works share them. | Statement 3 has 4 stages, and had 5. |
| Rows in LZ4 were often larger than the Parquet columns that made them, so scans moved to the driver's site. | Zstandard. | |

With all of these but Zstandard and the sharing, the six took 80 s and moved 43.5 MB. About 55 s of that was tasks that read far files one round trip after another, which the relay's file system has since cured.

With everything, `testing/spark/run far` gave this, with the two systems in turn and equal results:

| statement | 1 | 3 | 5 | 6 | 12 | 14 | all | between sites |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plain Spark | 3.2 | 13.1 | 10.5 | 3.2 | 8.1 | 4.1 | 42.2 s | 68 MB |
| with Tollgate | 2.2 | 5.2 | 5.7 | 0.9 | 3.5 | 1.9 | 19.5 s | 28 MB |

With no delay, statements 2, 3, 9, 13, 18 and 21 took 64 s against plain Spark's 41 s. That was before Zstandard, the sharing and the reading ahead.

## On a quiet machine

df75ca21 ran three times on a virtual machine of 32 EPYC cores. The four trials ran side by side, on 8 cores each. All results were equal.

| | plain Spark | with Tollgate |
| --- | --- | --- |
| `far`, s | 32.0, 66.7, 62.2 | 18.9, 18.1, 19.0 |
| `far`, MB | 63, 91, 105 | 79, 51, 51 |
| `near`, s | 39.6, 31.4, 31.5 | 35.5, 26.9, 26.9 |
| `far-overload`, dashboards on time of 124 | 124, 124, 124 | 117, 118, 124 |
| `far-overload`, MB | 109, 79, 88 | 858, 765, 867 |
| with deadlines, dashboards on time | 124, 124, 124 | 124, 124, 124 |
| with deadlines, MB | 86, 96, 81 | 228, 228, 223 |

The times meet their aims, 22 s and 1.2 times plain's, though 10 of `near`'s 22 statements are slower than plain's. **The bytes do not.** `far` moved more than the release's 43 MB, and far more than in the busy run above.
We do not know why, nor why plain Spark's time varied twofold.

`far-overload` did not overload plain Spark there, and all ETL was on time in both. So it shows no gain under overload, and it shows a cost: 8 to 10 times the bytes. On four busy cores, one run had no dashboard on time.
By that run's log, ETL fills the data's site, partly by taking idle cores, and dashboards' scans then move away from their data.

## Waiting beside the data

Tollgate takes the best place that is free now, and at these sizes the bill weighs nothing against a core: 50 MB cost a tenth of a cent. So a stage now first asks for its data's site alone, and waits up to 3 s, as Spark's own
delay scheduling does. Wide stages are never moved. Only works with most of their bytes at one site are held there, since then no other site can have a lower bill.

81d5812a and its parent ran in turn, three times each, on 16 quiet cores:

| | before | with the wait |
| --- | --- | --- |
| `far`, s | 17.6, 16.6, 16.6 | 17.0, 16.7, 16.9 |
| `far`, MB | 28.6, 28.4, 28.5 | 28.4, 28.4, 28.5 |
| `far-overload`, MB | 758, 556, 862 | 192, 194, 192 |

Everything was on time in all six. That is still about twice plain Spark's bytes. On a busy machine, one run moved 323 MB, with 112 of 124 dashboards on time.
I first credited `far`'s fall from 51 MB to this change, but its parent moves as little. Why the earlier runs, on 8 cores beside plain Spark, moved more is still unknown.

The price is a rejection in the history for each stage that waits in vain. Stages with a deadline are left to the planner, which weighs their wait itself.

## Idle cores without a deadline

| option | outcome |
| --- | --- |
| Give every stage a deadline that the user did not ask for | Not built. A stage on spare alone can give up, and is admitted where `maxWaitSeconds` promises a refusal. |
| A second, preemptible query for the further cores | Not built, since no query could be preemptible yet. It is the right cure for long stages. |
| Reserve idle cores, but only for 5 s | Chosen. It needs nothing new of the cluster. A long stage is still paced, and a wrong estimate can hold a whole site for longer. |

Two quotes come first, since a wide stage that does not fit at its data would be moved, at a price. Each costs a round trip to the leader.

## Giving cores back

An unreleased version ran a stage as a series of 3 s jobs. `Slots` can now limit a running job, so its count simply follows the stage's speed. Tasks that outlast a second's grace are killed, which loses
their work but bounds the time. A stage reports as `full_speed_s` what its CPU time and bytes would take: in that version, time by the clock made floors raise themselves.

## A statement that has begun

Raising a later stage's `value` would break the user's bid, and the cluster does not know which queries make one statement. So the application holds its own new statements back. That does not order two applications.

## Wrong guesses

- We gave far partitions tasks of their own, in the commit "Give far partitions tasks of their own". Once a task reads ahead, more tasks than cores would each wait in turn, so it was removed, untimed.
- The factory that inlines settings first stood before the one that checks an RDD's paths, and hid them from it. `JobGateTest` caught that.
- The client asks for a full reservation unless it is told that its holder follows speeds. `testing/spark/run spare` caught that. Cores then came back 1.2 s after another query's admission.
- One run of `far` took 20.9 s, but moved 79 MB. Its driver had started before iad's worker, and had no executor there. The trial now waits for the workers.
