# Comparing the Spark extension with plain Spark

## The problem

The extension was checked by 37 statements that its author chose, and all passed while samples, file names and residency were wrong.
We needed statements that nobody chose, and a check of residency that does not trust the extension's own plans.

## Statements

Spark's SQL tests mostly read views of constants, which the extension would never cut. So each such view, and each table that a test fills, is copied to three
folders at three sites, and the queries read the copy. Spark's recorded results are not used, since the copies change the order of rows. Plain Spark reads the same files.

SQL leaves many results open: `first`, a `LIMIT` without an order, ties, sums of floats. A list of such statements would go stale, and could hide a fault.
Instead, on a mismatch, plain Spark runs the statement up to 16 more times with its scans reordered. Whatever stays the same in those runs must match: the rows in order,
the set of rows, their number, or only the columns. This would excuse a wrong seeded sample, so random programs get no such pardon. They are built to have one right result.

One statement was wrongly reported at first: `rand(0)` above an aggregate depends on how adaptive execution merges partitions. The further runs now vary that too.

## Residency

| option | outcome |
| --- | --- |
| Read the placements in Tollgate's history | Tried for routes. It reported four leaks that were none: a first admission names a route for an output, which a replacement then avoids. The bytes that relays counted are used instead. |
| Search the executors' heaps | Not built. It is too slow for each statement, and garbage is soon overwritten. |
| Capture the links | Not built. They are encrypted. |
| Mark every row, and search what passes through Spark's codec and each site's scratch folder | Chosen. It also notes which host opens a table's files. |

The mark is in a text column, so a leak of other columns alone is not seen. Nor is a transit site, unless the statement reads nothing but the restricted table.

Our planted leak was first missed, and rightly: the tables were so small that Tollgate fetched them to the driver's site, and nothing was broadcast. One table
now has 200,000 rows, so that work goes to it. For the same reason, many of Spark's tests read across sites but compute at one.

## What it found

On the first planner, 3 of the first 12 seeds differed, a restricted table's rows crossed a forbidden site, and scratch files were left.
On the rebuilt one it found one fault, through one seed in 300 and two of Spark's tests: a task could not be serialized, because it reached a lazy list in a plan's partitioning.

In the first 300 seeds, 28 failed alike on both sides, mostly because a view hides `_metadata`. That looked like agreement and tested nothing, so equal errors are counted apart.
Of the rest, 257 were equal and 14 refused, all for residency. Of the equal ones, 238 sent rows between sites and 167 ran tasks at several. No restricted row was seen at another site.

## The long form

Three early runs did not end: one stopped when a driver printed a line that was no reply, and two were killed when the machine ran out of memory. They lost ten statements'
sites or leases in their last minutes, and one probe did not match. Only that probe's verdict had been printed, so we never learned why. It now prints both outcomes, and it has matched in every run since.

We then ran it in pieces, each with `TESTS` as below and `AT_ONCE` at 4 or 6, at a load average of 30 to 230 on 32 cores. No statement lost a lease or a site.

| Spark's tests | statements | equal | same error | left open | refused | different |
| --- | --- | --- | --- | --- | --- | --- |
| `subquery/.*` | 873 | 806 | 36 | 29 | 2 | 0 |
| `[a-e][^/]*` | 2,189 | 1,645 | 528 | 0 | 16 | 0 |
| `[f-l][^/]*` | 1,374 | 1,058 | 313 | 1 | 2 | 0 |
| `[m-z][^/]*` | 3,627 | 2,918 | 631 | 1 | 77 | 0 |
| `postgreSQL/.*` | 2,387 | 2,220 | 162 | 4 | 0 | 1 |
| `nonansi`, `timestampNTZ`, `typeCoercion` and `variant` | 4,524 | 3,156 | 1,368 | 0 | 0 | 0 |
| all | 14,974 | 11,803 | 3,038 | 35 | 97 | 1 |

Of the equal ones, 2,332 sent rows between sites and 1,810 ran tasks at several. The last piece mostly casts constants, so by itself it fails the check that enough statements are cut.

- The difference was the comparison's own: a test inserts `timestamp'now'`, and the two sides ran 0.3 s apart. Both now insert one fixed time.
- 95 of the refusals were of `SET VARIABLE`, which was taken for a write to an unknown place. It now runs, unless the value is restricted. The other two have an `IN` subquery in a join's condition.

The first five pieces ran before statements reserved one stage at a time. The last ran after, as did these, with both mends:

| Spark's tests | statements | equal | same error | left open | refused | different |
| --- | --- | --- | --- | --- | --- | --- |
| `subquery/.*` | 873 | 806 | 36 | 29 | 2 | 0 |
| `[e-l][^/]*` | 1,692 | 1,346 | 345 | 1 | 0 | 0 |
| `[m-z][^/]*` | 3,627 | 2,988 | 638 | 1 | 0 | 0 |
| `postgreSQL/.*` | 2,387 | 2,221 | 162 | 4 | 0 | 0 |

Each piece also ran random programs. All their refusals were for residency, and no restricted row was seen at another site.

| seeds | reserved | equal | same error | refused | different |
| --- | --- | --- | --- | --- | --- |
| 710000 to 710499 | all at once | 466 | 3 | 31 | 0 |
| 720000 to 720299 | by stage | 276 | 2 | 21 | 1 |
| 719883 to 720032, after the next mend | by stage | 144 | 2 | 4 | 0 |
| 720300 to 720399, after it too | by stage | 93 | 0 | 7 | 0 |

Seed 720032 turns `spark.sql.exchange.reuse` off, and uses a non-deterministic CTE twice. Plain Spark then evaluates it twice and found no rows, while we shared the fragment and found 142.
Ours is the standard's answer, but the promise is plain Spark's. Exchanges and subqueries are now shared only if the session shares them, and `safety` checks both settings.
