# Reserving a Spark statement by stages, and following spare cores

## The problem

A statement was one query. It reserved a core for every fragment and a rate on every link, from its first task to its last. That had two effects:

- A statement with many fragments never fitted. `testing/spark/run stages` showed it: a union of 90 counts needed 271 inputs, where a query may have 256, and a tenant
  with a quota of two cores could not run three.
- Under overload the links carried under 40% of their rate, since a query held them while it computed.

## What a stage is

| option | outcome |
| --- | --- |
| One query, sized for the widest step | Not built. It holds links while it computes, and still has too many inputs. |
| A query for each part of each fragment | Not built. A small statement would be six queries, each with the statement's whole value. |
| A query for each stage, which `replaces` the last | Not built. A statement that waits would hold its last stage's room, so two could wait for each other. A replacement also reports no usage. |
| A query for each stage, with nothing held between them | Chosen. |

[We had rejected this](spark.md) because a statement could be refused halfway. A later stage now asks again until it is admitted, or with a deadline starts on spare. The bill is
quoted whole before the first stage, since no wait cures `maxUsd`. The price is a completion and an admission between each two stages.

A bill counts at admission, so a large output cannot be declared both where it is made and where it is fetched. Tollgate therefore does not see it when it places the work.
The extension compares the bytes itself, and keeps the work at the driver's site if that moves fewest. It does not weigh one remote site's way home against another's.

At first the next stage was asked for while the last was being released. A check of cancellation then failed: 20 MB had gone from iad to fra by way of sin, at 8.5 times the price.
The last stage's lease was the only other one, and prices are zero only on an idle estate. Each release is now awaited.

## Giving cores back

Spark cannot limit the tasks of a job that has begun.

| option | outcome |
| --- | --- |
| Kill tasks | Not built. It is quickest, but loses their work, and speeds change twice a second. |
| Pause inside a task | Not built. A paused task keeps its slot, which is what the other statement needs. |
| A job for each partition | Not built. A shuffle cannot be written in part, so each partition would be a shuffle of its own. |
| Jobs of about 3 s, each with the cores of that moment, and each a shuffle of its own | Chosen. Cores idle behind each job's slowest task, so a stage that cannot lose its cores is still one job. |

## The default deadline

There is none. A statement that misses its deadline is stopped, and no one number suits both a dashboard and a nightly load. A multiple of the planned time does not either,
since a new statement's is wrong by a factor of 5.6. So `linkShare` stays, as the rate that a stage without a deadline reserves.

## Overload

The trial now gives Tollgate's statements their 15 s as a deadline, and cancels plain Spark's after as long. The first runs, at 5 queries a second, were made on a machine
of 32 cores that other work kept full. They show faults, and are no measure of the design.

| version | load average | on time, of 555 |
| --- | --- | --- |
| Stages and deadlines | 125 | 202 |
| The time at full speed follows from the CPU time and bytes used | 152 | 188 |
| The same, with each Spark process in a session of its own | 187 | 81 |
| Fewer jobs, and later stages start on spare | 323 | 0 |

- By the clock, small stages took up to 42 times their planned time, mostly waiting for Spark's scheduler or a processor. That became the tenant's overrun, and most joins
  reserved a floor of 1. A stage now reports the time that its CPU seconds and bytes would take. The median floor of a join fell from 1 to 0.27.
- The last stage of a summary ran four jobs, one after another, for a dozen rows. With one core it now skips its shuffles, and is one job.

Later runs on that machine finished 140, 508, 402 and 534, at load averages of 113, 81, 114 and 38. With its timeout, plain Spark's fair scheduler finished 313 where it had finished 142,
so much of our earlier lead was that it had none. [The manual](../docs/spark.md#under-overload) has the runs on a quiet machine, of commit 6c5bd869. They have both of the next two changes,
so they do not show what either gains alone.

### Floors that raised themselves

A run counted for no less than its floor times its time by the clock. The floor is the worst overrun times the plan over the deadline, so a run that took three times its deadline
tripled the next floor, whatever held it up. When Spark was short of processor time, floors went to 1.

| option | outcome |
| --- | --- |
| Trust the report for prices too | Not built. A holder could keep a floor for hours and pay for a second. |
| Take a percentile in place of the worst run | Not built. It only slows the spiral, since under a shortage most runs are late. |
| Floors learn from the report, and prices from what was held | Chosen. Too small a report only shrinks its holder's own floors. In `RunTimesTest`, 100 late runs leave a floor at 0.2. |

The spiral had also acted as a crude limit on admissions. Nothing now tells Tollgate that a site's processors are taken by work that it did not admit.

### Broken fetches

2 of 3,820 statements failed as a relay broke off a read. Placing the stage again would have billed and moved its bytes twice, so a read now asks for the rest, with `If-Match`.
None of the 6,465 statements on the quiet machine failed that way.

### A site that was never down

Two of those statements failed with "iad is down". A run with logs showed the same: one renewal listed iad, which half a second's silence is enough for, and the statement gave it up for good.
We did not find what made it silent. The first such report now only has the stage placed again, which Tollgate does around the site or after its return. A case in `testing/spark/run faults` cuts a site off
for 6 s, and failed before this. The price is that a site whose relay answers while its agent is gone fails a statement 35 s later.

## Other ways to fail halfway

| cause | now |
| --- | --- |
| With a deadline, a second rejection was final, so a full quota ended a statement after 4 s of its 240. | It asks until it cannot be on time. |
| `over_budget` was final even when it would pass, as when the cheap route was full. | It waits. No trial covers this. |
| Tollgate did not answer for 10 s between two stages. | It waits about five minutes, since it holds nothing. |
| A tenant's `default_deadline` could leave a write's last stage on spare, which can give up. | That stage names a holder that cannot slow. |
| An early stage takes a dearer route, and leaves too little of `maxUsd`. | Still so. Holding money back needs each stage's lowest bill, which a quote on a busy estate does not give. |

## A check that could not fail

The demo compared each link with the rate at which the emulator itself held it. It now lowers the topology's rates to a twelfth of the wires', so only the relays can keep to them.
It then raises them again, and the meter must catch the relays. It counts from a transfer's start, since from a later moment buffered bytes would look too fast.

## Real statements

TPC-DS 88 and 14a, and TPC-H 8, 18 and 21, were refused on an idle estate. We ran them at 4 cores a site, and the first two also at 16, over 15,000 made-up rows in each fact table, at three sites.
They took 5 to 14 stages. The made-up rows tie in TPC-H 18's order, so it was given a last sort key.
All five gave plain Spark's rows. `testing/spark/run compare-short` also passed once with a deadline on every statement.
