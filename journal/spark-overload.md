# Admitting a Spark statement once

## The problem

Under overload, Spark with Tollgate had no more value on time than plain Spark with fair pools, and moved several times its bytes. A tester that was a model found that on 55539368, and we saw three causes in the history of one run
(two cores a site, 3 dashboards and 0.4 ETL a second for 40 s):

- 15 of 38 admitted dashboards died waiting for the admission of their last stage, since [nothing was held between stages](spark-stages.md).
- With deadlines, 50 of 122 dashboards had a scan moved, and 8 of 17 joins ran away from most of their data. That was 82 MB for the dashboards, which need 0.1.
- Floors came from processor time. A far task keeps its slot for a round trip too.

## Options

| question | option | outcome |
| --- | --- | --- |
| What a statement holds | One query for all stages | Not built. Later stages' bytes are unknown, and after a relay's claim a resize bills everything again. |
| | A lease for cores, and one for each stage's bytes | Not built as the rule. It costs a second proof of life, and Tollgate would no longer place the work. |
| | Each stage replaces the last, and names room for the rest | Chosen. The stage that needs no more than its room is a shrink, which is admitted at any price. |
| A stage that adds a link | Only a replacement | It pays for its cores again, and can be `congested`. So the second option is its fallback. |
| Who judges a deadline | The cluster alone | Not built. It admits on spare, or rejects only when the time is nearly up, and does not know Spark's queue. |
| | The driver, by the work that is due sooner at each site | Chosen. Floors still decide between applications. |
| Who orders tasks | The cluster's speeds | They take a round trip and up to 3 s to move, and a dashboard lasts 1 s. |
| | Spark's own priority, set from the deadline | Chosen. |

"Replaced queries teach no floor" is a rule of the core, so the last stage reports the whole statement's overrun.

## Figures

Dashboards are worth 5 and due in 15 s, and ETL is worth 1 and due in 60 s. "Tuned" is plain Spark with fair pools and Zstandard. Each entry is the value on time, the share of admitted statements on time, and the bytes between sites.

**On a quiet machine,** with 8 EPYC cores for each run of `testing/spark/run far-overload`, and 4 slots a site:

| load | tuned | no deadlines | deadlines |
| --- | --- | --- | --- |
| 3 dashboards a second for 60 s, seed 1 | 936, 100%, 65 MB | 935, 100%, 238 MB | 936, 100%, 253 MB |
| seed 2 | 944, 100%, 69 MB | 940, 100%, 238 MB | 944, 100%, 288 MB |
| 15 a second for 30 s, seed 1 | 897, 40%, 39 MB | | 1,355, 100%, 85 MB |
| seed 2 | 948, 43%, 35 MB | | 1,395, 100%, 85 MB |
| seed 3 | 937, 43%, 37 MB | | 1,299, 100%, 72 MB |
| `MIX=bursty`, 12 a second for 60 s, seed 4 | 1,134, 30%, 24 MB | 1,151, 100%, 32 MB | 3,298, 100%, 80 MB |

The bursty statements were written after the design, and nothing was changed for them. The runs at 15 a second hit our time limit while their results were being compared, so only the others' rows were all checked.
Seed 3 at 3 a second never had its first statement admitted, and its logs were lost. We do not know why. The trial now prints that error.

`far` took 19.9 s and 28.5 MB, beside untuned plain Spark's 50.4 s and 67 MB, in one run. It was 17 s before, on 16 cores.

**On six cores of a busy machine,** with 2 slots a site, one run each of the tester's scripts. These show causes, and are no result.

| load | tuned | before, no deadlines | before, deadlines | now, no deadlines | now, deadlines |
| --- | --- | --- | --- | --- | --- |
| 3 a second for 40 s | 111, 25%, 153 MB | 126, 70%, 299 MB | 625, 99%, 351 MB | 599, 100%, 109 MB | 621, 100%, 133 MB |
| 6 a second | | | | 707, 100%, 90 MB | 1,195, 100%, 132 MB |
| bursty, 2 a second for 60 s, by the project's trial | 624, 100%, 11 MB | | | 506, 100%, 17 MB | 624, 100%, 19 MB |

The changes were not timed one by one. By the counts: the room alone explains the column without deadlines, where no admitted statement is late any more, and keeping scans at their data explains the bytes.

## What stands in the way

The aims were twice the tuned value, 90% of the admitted on time, and 1.5 times the bytes. Only the second is met everywhere.

- **The load that was called heavy is no overload on a quiet machine.** Tuned Spark finishes all of it, so nothing can double that.
- **At 15 a second the gain is 1.4 to 1.5 times.** About 270 dashboards ended in 40 s, which is 7 a second on 4 slots, where the busy machine's warmer run did 6 a second on 2. The four runs kept about 20 of 32 cores busy, with drivers that had seen 36 statements.
  We suspect compilation, and did not measure it. A short run also flatters tuned Spark, whose queue takes some seconds to grow past the deadline.
- **Bytes: a join moves 10 MB, and tuned Spark's about 3.** A join of large tables runs whole at one site, and reads the other sites' Parquet columns. Plain Spark filters at the data and sends packed rows. The cure is to cut the plan below such a join, and send rows between any two sites.
  In the bursty run, the bytes for each unit of value are 1.15 times tuned Spark's.
- **Without a deadline, a statement keeps whole cores through its round trips.** Slots were 11 to 36% busy while dashboards were refused, so such statements can lose to tuned Spark, as in the last row. A part of a core would end that, but not keep tasks within reserved cores.
- **A task that reads far files keeps its slot while it waits.** That time is learned and planned for, and not freed.
- **An overloaded site's statements are refused while another site has room.** At 3 a second, 5 of 16 joins were, with iad 96% busy and fra 33%. Moving them had won 4 more for 100 MB.

## Wrong guesses

- We first counted a stage's cores as room at the site where we expected them. Tollgate placed a small scan elsewhere, and its last stage queued. Only cores that are bound to a site count now.
- Floors of a tenth of a core each start a task, so many statements could have taken another tenant's cores, or ten times their own quota. The driver now keeps to what others have not reserved, and names whole cores under a quota.
- We hoped that one admission would cure [NEW3321](bugs/bug-NEW3321-spark-misses-a-retrys-claim.md). A stage that gives up still ends its lease, and only a held lease says what was claimed.
