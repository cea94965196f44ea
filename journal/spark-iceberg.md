# Placing Iceberg's scans and writes

## The problem

The extension [refused Iceberg](spark-allow-list.md), and most lakes use it. Iceberg scans by DataSource V2: it packs the files of several sites into one task, opens them through its own `FileIO`,
and writes wherever a task happens to run. The cutter, the estimates and the read-ahead knew only Spark's scan of files.

## Reads

| option | outcome |
| --- | --- |
| Teach the cutter and the relays a second kind of scan | Not built. 18 classes name Spark's scan, its partitions or its files, and each would have two cases. |
| Read the snapshot's files with Spark's Parquet reader | Not built. We would have to redo column IDs, defaults, three kinds of delete and row lineage, and any slip is a wrong answer. |
| Turn the scan into Spark's, with a `TableSource` for its index and Iceberg's readers for its format | Chosen. |

A delete file can be at another site than its rows, so it is an input of its own, in a group with them. A seeded sample needs plain Spark's partitions, so the source states Iceberg's own tasks too.

Copies are not [compared by digest](comparing-copies.md). Iceberg gives each file a new name and never changes it, so the manifest already states the version.
A scan's size comes from the column sizes in one manifest, where Parquet's comes from a footer. So the driver never opens a data file, which the trial's file system checks.

The price is six methods and a constructor that Iceberg keeps private. So any other version than 1.10.1 is refused.

## Writes

| option | outcome |
| --- | --- |
| Write at the driver's site only, as for Parquet | A driver could change no other site's table. |
| Run Spark's own write job under a second kind of `HomeLease` | Not built. It needs its own transfer, retries and quote, and Spark commits inside the same call. |
| Make the writing of files a step of the plan, whose rows are the commit messages | Chosen. Files are invisible until the commit, so the step can be placed, stopped and repeated like any other. |

Copy-on-write replaces every file that it reads. Spark narrows those by an `IN` subquery at run time, which we refuse elsewhere. Without it the rows would be right, but a `MERGE` would rewrite the whole table.
So it runs first, as a query of the statement, and the trial compares each commit's added and deleted rows with plain Spark's.

A write whose input is mostly at the table's site runs there whole. A `MERGE` does not, since its row IDs are not repeatable, so its rows go to the driver's site and back.

## What Iceberg does before any plan

| it would | so |
| --- | --- |
| Run a procedure, or purge a table, and only then start jobs | A subclass of its catalog takes its place, and refuses. |
| Answer `max` from manifests | That is switched off, and the option that switches it on is refused. |
| Skip files by their bounds, so that `count(*) ... WHERE salary > x` is either 0 or refused | A search over x would find the salary. So every file of the snapshot counts, skipped or not. |
| Commit a merged schema in the optimizer | `mergeSchema` is refused. |
| Send every bucket's files to `S3FileIO`'s one endpoint | Only `HadoopFileIO` is allowed, which has one for each bucket. |

## Upkeep and spread tables

A lake team could not compact, expire or tag with the extension on. And a change wrote all its files at the table's data path, so one `DELETE` could move a file's other rows to another continent (GR8).

| for | option | outcome |
| --- | --- | --- |
| A change | Refuse it unless its rows are at the data path. | Kept only for `MERGE`, which must see every row to know which to insert, and whose inserts belong to no folder. |
| | Run its query once for each folder, over that folder's files, and commit once. | Chosen. Each row of a `DELETE` or `UPDATE` comes from one file. Its writers get a copy of the table with another data path, through one more private field. |
| Compaction | Let Iceberg's action run. | It reads through a catalog of its own, and packs two sites' files together. |
| | An `UPDATE` that changes nothing. | It commits as an overwrite, which incremental readers take for new rows. |
| | Iceberg's planner within each folder, one placed write, and Iceberg's commit. | Chosen. |
| Expiry | Delete by a placed step at each site. | The commit must come first, and a refused admission would then leave files that nothing finds. |
| | The cleaning in Iceberg's core. | By its source, it keeps a file until the snapshot that dropped it expires too. Deleted rows would outlive the procedure that users call to be rid of them. |
| | Subtract what the remaining snapshots reach, on the driver. | Chosen. It holds the expired snapshots' file names in memory, and reads the manifests twice: for its checks, and after the commit. |

At first each folder was a query of its own, and a tester found that each got the whole of `maxUsd` and the deadline (NEW3801). They are now branches of one plan.

Only the chosen options were built. A table whose `gc.enabled` is false shares its files with another, so nothing is written beside them.

## How it was checked

`testing/spark/run iceberg` has plain Spark make each change to a twin table, and compares rows and commits. We planted three bugs, and its short form caught each:
a reader that ignores delete files, a rewrite of unchanged files, and a task that reads another site's bucket directly.

Its first run on buckets found an unclear error. With the table's store killed, the user saw only that Spark could not read some file. A write that an outage stops now says that its table is unchanged, and why it stopped.
That case takes about a minute, since Iceberg retries the removal of each failed task's files, so the short form leaves it out.

One step's reference was wrong. In a run of the long form, plain Spark's `UPDATE` by a subquery deleted 48,850 rows and added 48,852, and so repeated two. Tollgate's kept the count. That was not traced in Spark, and plain Spark now makes that change by a `MERGE`.

## Left open

The driver reads and writes manifests with no lease, as it lists Parquet files. Nothing here was timed over long round trips.
The only JDBC catalog tried was SQLite, and the only REST catalog was the trial's own, made of Iceberg's handlers.
