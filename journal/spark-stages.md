# Reserving a Spark statement by stages

Stages have since come to [replace each other](spark-overload.md).

## The problem

A statement was one query. It reserved a core for every fragment and a rate on every link, from its first task to its last. So a statement with many fragments never fitted.
`testing/spark/run stages` showed it: a union of 90 counts needed 271 inputs, where a query may have 256, and a tenant with a quota of two cores could not run three.

## What a stage is

| option | outcome |
| --- | --- |
| One query, sized for the widest step | Not built. It holds links while it computes, and still has too many inputs. |
| A query for each part of each fragment | Not built. A small statement would be six queries, each with the statement's whole value. |
| A query for each stage, which `replaces` the last | Not built. A statement that waits would hold its last stage's room, so two could wait for each other. A replacement also reports no usage. |
| A query for each stage, with nothing held between them | Chosen. |

[We had rejected this](spark.md) because a statement could be refused halfway. A later stage now asks again until it is admitted. The bill is
quoted whole before the first stage, since no wait cures `maxUsd`. The price is a completion and an admission between each two stages.

A bill counts at admission, so a large output cannot be declared both where it is made and where it is fetched. Tollgate therefore does not see it when it places the work.
The extension compares the bytes itself, and keeps the work at the driver's site if that moves fewest. It does not weigh one remote site's way home against another's.

At first the next stage was asked for while the last was being released. A check of cancellation then failed: 20 MB had gone from iad to fra by way of sin, at 8.5 times the price.
The last stage's lease was the only other one, and prices are zero only on an idle estate. Each release is now awaited.

This was first built together with deadlines and spare capacity, which were left out. The tag `unreleased` has that version, and its runs under overload, in which the next two faults showed.
The overload trial has not been run on the present one.

## Faults seen under overload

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
| `over_budget` was final even when it would pass, as when the cheap route was full. | It waits. No trial covers this. |
| Tollgate did not answer for 10 s between two stages. | It fails, as promised. For a time it [waited about five minutes](bugs/bug-NEW121-spark-waits-out-an-outage.md). |
| An early stage takes a dearer route, and leaves too little of `maxUsd`. | Still so. Holding money back needs each stage's lowest bill, which a quote on a busy estate does not give. |

## Real statements

TPC-DS 88 and 14a, and TPC-H 8, 18 and 21, were refused on an idle estate. We ran them at 4 cores a site, and the first two also at 16, over 15,000 made-up rows in each fact table, at three sites.
They took 5 to 14 stages. The made-up rows tie in TPC-H 18's order, so it was given a last sort key.
All five gave plain Spark's rows. Those runs were of the first version.
