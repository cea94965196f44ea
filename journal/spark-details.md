# The Spark extension in detail

The [manual](../docs/spark.md) says what a user needs. This has the rules and numbers behind it, and the trials' options. The path through the code, Copies, Stages, the comparison and the last section are as of feature level 5, and the rest as of 0.4.0.

## A statement's path through the code

The packages are in `integrations/spark`. Each imports only those below it: `files` and `write`, `run`, then `executors`, `relay` and `rows`, then `iceberg`, `settings` and `plan`.

| step | where |
| --- | --- |
| 1. What is not supported is refused, Spark's plan is wrapped, and a command's destination is checked. | `plan.AllowList`, `Rules`, `PlanRule`, `run.PlacedExec`, `write.Destinations` |
| 2. Its subqueries and caches run first. | `run.Statement` |
| 3. It is cut, or refused. | `plan.Cutter`, by the lists in `plan.Steps` and `plan.Summaries`, each step's `plan.Residency` and each scan's `plan.Listing` |
| 4. The parts that are ready and fit together become a stage's inputs, and are admitted. | `run.QueryRun`, `run.Estimates`, `run.Demand`, `run.Forecast`, `run.Schedule`, `run.Admission`, `run.Room`, `run.Takeover` |
| 5. Each part runs at its site, on the stage's cores. | `run.Stage`, `run.SiteJob`, `executors.Slots`, `executors.Urgency`, `executors.HeldTaskSet`, `executors.PinnedRdd`, `executors.TaskWatch` |
| 6. Its rows are fetched as files. Steps 4 to 6 repeat until the last fragment is done. | `rows.RowFiles`, `relay.RelayClient`, `relay.Transfer`, `run.Scratch` |
| 7. They are returned, or written. | `run.PlacedExec`, `write.FileWrite`, `write.IcebergWrite`, `run.HomeLease` |

Jobs and reads that no plan makes are in `files`: `JobGate` sees every job before Spark's scheduler does, and `DriverReads` every source before Spark opens it. `Guests` has what a Thrift server's users may not do.

To let another kind of step leave the driver's site, add it to a list in `Steps` and a line to `CutterTest`. `testing/spark/run safety` checks samples, residency, refused
writes and cancellation with real Spark, and `testing/spark/run delta` checks Delta.

## How a query runs

The extension cuts the physical plan into fragments that each run within a site, and send their rows to the driver's site as files. It cuts only
steps that are known to be safe to cut:

| steps | run |
| --- | --- |
| Scans, filters, projections, partial aggregates and limits, joins with a small table | folder by folder, each at any site. The small table is sent there. |
| A join of large tables | whole, at any one site |
| `TABLESAMPLE`, `randomSplit`, `rand()`, `input_file_name()`, a non-deterministic UDF | whole, at any one site, with all below it down to the last shuffle. It gets plain Spark's partitions. |
| Filling a cache, or making an RDD | folder by folder, and the rows are then put in plain Spark's partitions. A sort within partitions runs whole, at any one site. |
| Any other step, such as `mapPartitions` | at the driver's site, on plain Spark's partitions |

A step's cores decide how many of its partitions run at once, so neither they nor the placement change a result. With one core, the last aggregates and sort of a
collected result run as one task, as under adaptive execution. That can change the order of rows that tie.

## Remote scans

A task fetches all its remote files together, ahead of Spark's reader. Text files take two round trips in a row. Parquet takes two as well, one more if a filter needs its dictionaries or page indexes, and one more for a footer over 8 KB.
Row groups and pages that a filter rules out are not fetched. Under a `LIMIT`, and for other formats, files are opened together and read on demand.

An executor has up to 24 requests open for each folder of a scan, of up to 1 MiB each. What its tasks have fetched ahead takes up to about an eighth of its heap.

A scan through a relay gives the rows of a local one, or fails. It verifies Hadoop's `.crc` files, and a failed read fails its task whatever `ignoreCorruptFiles` says.

## Copies

Where a folder is kept at several sites, a scan reads another site's copy of a file only if it has the same SHA-256 as the one that the driver sees, and the same modification time to the millisecond.
That holds for Delta's deletion vectors too. The scan fails if a file is missing there, differs, or changes while it is read, whatever `ignoreMissingFiles` says.
The driver's own copy is read as plain Spark reads it, so there that setting can skip a file that was deleted after it was listed.

So make copies with a tool that keeps times, such as `rsync -ac` or `distcp -pt`. Without `-c`, `rsync` skips a stale file of equal length and time.

Each site's relay [computes the digests](../docs/relay.md#versions-of-a-file), so the first scan of another copy reads each file whole at two sites. If the driver's site has no copy, the driver finds which one its mount shows by the inode and change time.
Where the mount hides those, as FUSE does, or that copy's relay is lost, the scan fails unless every copy's relay answers and they agree.

As in plain Spark, a DataFrame lists all its tables' files at its first action, or when its RDD is taken, and keeps them. An action that is refused counts too.

The driver's own copy can lag too. So set `folder.NAME.primary` to a path at which the driver can list the copy that is written first, such as a mount of it or `hdfs://sin-nn/lake/shipments`.
If `path` already leads to that copy on the driver, repeat it, and nothing more is listed.

Otherwise the driver lists the primary before each scan, in the partitions or paths that Spark listed. It refuses the statement if any file's name, length or modification time differs, or if it cannot see the primary.
For a Delta table it compares the log. `inputFiles`, `MSCK REPAIR` and RDDs of files are checked too. The primary has the folder's residency rules.

A missing folder is judged by the mount in which it would be made. Only an executor at a site without a copy may simply lack it.

## Stages

A statement is admitted once, and then runs in stages. Each is a query with an ID such as `alice:spark-UUID.2@fra`, and [replaces](../docs/api.md#moving-a-running-query) the one before.

| stage | reserves |
| --- | --- |
| Run the fragments whose inputs are ready | Their cores, and the links on which they read. It takes at most half of each site, and leaves the rest to the next stage. |
| Fetch their rows to the driver's site | Links, for the measured size. An output of up to 64 KB goes within the stage that made it. |
| Write the rows to a table | Cores at the driver's site |

Each also holds **room**: at least a core, or its floor, at each site that the later stages need. A later stage takes more if that is free at once, and otherwise runs in the room, so it does not queue behind new queries.
It queues only if it has no room: after a fault, under a quota too small for it, or at a site that its subqueries did not read. A plan is judged after its subqueries have run, and is not refused then.

An idle estate runs a statement however many fragments it has. A stage that is too large for a quota is halved until it fits.
A stage without a deadline waits up to 3 s for cores beside its data. Then its query is rejected, and a second one may move the scan. No scan moves while its site is still admitting the application's other statements.
A [draining](../docs/topology-changes.md) site's folders are read from another site.
A stage that reads past its [allowance](../docs/relay.md#allowances) is admitted and billed again, for its whole files, and then for twice as much each time. So is one whose relay restarts.
A stage that reads through a relay is billed its margin and retries too, within `maxUsd`. If that is tight, a stage gets only what the later stages' quote leaves.

Only the first stage can be refused for lack of room. A later one that must queue waits for room, a quota, a cheaper route or a budget's next period, for as long as it takes. The whole bill is
quoted before the first, so `maxUsd` refuses a statement before it begins. One that has begun fails only if:

- It cannot meet its [deadline](../docs/spark.md#deadlines).
- It turns out to cost more than `maxUsd` or a whole period's budget. A wrong estimate can cause that, and so can a dearer route for an earlier stage, or a stage that is placed again.
- It loses its lease, or cannot reach Tollgate for 10 s while it waits for a stage. Its last try can come about a second before that. An [overwrite](../docs/spark.md#writes) that has deleted its old rows waits for a new lease instead.
- A file that it reads is missing, differs from its copy, or changes meanwhile.
- The driver's site is lost, or one that held the only copy. After any other loss, unfinished fragments are placed again.

A site is lost if its relay does not answer, or, where the site has no Spark, if a read across it fails so. It is also lost if two of the statement's leases list it as down, or if it stays silent through a stage's two waits: 35 s.
A read that breaks off goes on from where it broke, and tries for 6 s. It waits 30 s for a relay that is full.

During a wait for an admission or a transfer, Spark's UI shows a job called "Waiting for Tollgate". It is there so
that the statement can be cancelled, and it ends as cancelled itself when the wait is over.

## Idle cores

A stage that could end within 5 s reserves as many cores as it can use, up to whole sites. The application's running statements get equal shares of each site,
and a statement whose [size is not yet learned](#learned-sizes) gets at most half. It takes them only if they are free at once, at no higher bill.

A longer stage keeps to what `targetSeconds` gives it, since a reservation cannot be taken back. To let it use idle cores too, give it a deadline.

## Deadlines

```sql
SET spark.tollgate.finishWithinSeconds = 60;    -- 0 for none
```

Each stage then gets a part of the time that is left, in proportion to its work. It reserves only a [floor](../docs/deadlines.md), and runs faster on spare cores.
A tenant's first eight stages reserve in full, and so do a write's own tasks and an RDD's jobs. The cluster must be at [feature level](../docs/upgrades.md) 3.

**Spark gives cores back about a second after it is told to.** Such a stage runs in tasks of about a second. Those that have not ended by then are killed, the newest first, and run again later.

A stage that has a floor runs to its end, even if that is late. A stage with none pauses while there is no spare, and its statement is stopped once it can no longer be on time.
With a deadline, a `maxWaitSeconds` of 0 means as long as the deadline allows. Each query that Delta makes before its commit has the whole time, and those after it have no deadline.

## RDDs

Each job that is no part of a SQL plan is a query of its own, such as `sc.parallelize(...).count()`, `df.foreach`, or Delta's writing of files. It runs at the driver's site,
on a core for each partition, up to a quarter of the site. It can be refused, and it is cancelled if it loses its lease.

A DataFrame's RDD or checkpoint has plain Spark's partitions, so a seeded sample of it picks the same rows. After a shuffle, Spark promises no order, and so no such rows.

An RDD of files, such as `textFile`, passes no relay, and Spark would take a copy that is not mounted for an empty folder. So it may read:

| a folder that is kept | as an RDD of files |
| --- | --- |
| at the driver's site alone | by any path or pattern |
| there and at another site | only files that it names one by one. For the whole folder, use `spark.read.textFile(path).rdd`. |
| only elsewhere | not at all, nor by a pattern that could match there |

Start the `SparkSession` before you make such an RDD, or the session is refused.
Spark infers the schema of multi-line CSV, JSON and XML with an RDD of named files, so give the schema of those that are kept only elsewhere. Barrier stages are refused.

## Writes

A driver changes only folders that are kept at its own site alone, since another copy would keep the old files. That holds for a write, and for any command that deletes or moves files:
`TRUNCATE`, `LOAD DATA`, `DROP DATABASE`, dropping or renaming a managed table or its partitions, and Delta's upkeep, such as `VACUUM` and `convertToDelta`. Dropping an external table changes no files, and is allowed.

A write to a table of files starts once all its rows are at the driver's site and its own tasks are admitted. So a refusal or a lost site leaves the table as it was. If a write loses its lease,
its tasks stop. An overwrite has deleted the old rows by then, so it waits for a new lease and starts again. Any other write fails, and changes nothing.

A statement with several `INSERT`s is refused, since a refusal of one could not undo those before it.
So is a rename or a `LOAD DATA` that would take files to a folder with looser rules.

`saveAsTable` drops a table before it overwrites it, so a managed table's folder is set aside in its parent folder, and put back after a refusal. If the parent has looser rules or another copy,
or a partition lies outside the table's folder, the statement is refused. Use `insertInto` or `INSERT OVERWRITE`.

A write makes plain Spark's files if its query sorts, repartitions or coalesces, or reads a cache or an RDD. Otherwise it makes one file for each core in each partition folder.

Delta's writes, `DELETE`, `UPDATE` and `MERGE` work. Delta makes several queries for each. Those before its commit can be refused, and those after it wait for room, as a later stage does.
If one of those fails, as in an outage, the error says that the table may have changed.

JDBC and Kafka can only be appended to, since any other mode changes the table before the admission. So does an append to a table that the database lacks, or making a table from a query: run `CREATE TABLE` first, and then `INSERT INTO`.

## Tables in S3

Expose the prefix as a [bucket](../docs/relay.md#buckets), and give its folder an `s3a://` path. The driver lists it, and tasks at its own site read and write it, through `hadoop-aws`.
Tasks at other sites read it through the relays. As in plain Spark, Delta on S3 is safe for one writing driver unless you give it another log store.

These are refused there, before anything changes:

- A write to plain files, such as Parquet or CSV. Spark commits those by renaming, which on S3 can stop halfway.
- Renaming a managed table or its partitions, and `LOAD DATA`.
- An RDD of files, or a path with a pattern.

## Learned sizes

This extension and the [Trino router](../docs/trino.md) estimate a statement from the last 16 runs that differed only in their constants. They scale the five nearest in input size, and take
the median time and the most bytes. For a new statement, Spark assumes 50 MB a second for each core. `testing/spark/run sizes` shows how far off the estimates are.

## Speed

These trials time plain Spark and Spark with Tollgate on TPC-H at scale 0.3, and compare every result. Each system has 4 cores at each of three sites, and all their
packets cross links of 100 Mbit/s. The trials need Linux, root, `/dev/net/tun`, gcc, iproute2 and util-linux.

| `testing/spark/run` | round trips | runs |
| --- | --- | --- |
| `far` | 90 to 220 ms | Six statements, one at a time, after one run of each to warm up |
| `near` | none | All 22, in the same way |
| `far-overload` | 90 to 220 ms | For a minute, two dashboards a second that are due in 15 s, and an ETL write every 4 s that is due in 60 s |
| `far-short` | 90 to 220 ms | Three statements at scale 0.01 |

```sh
STATEMENTS="4 7" SCALE=1 ARMS=Tollgate SETTINGS="spark.log.level=INFO" KEEP_LOGS=1 testing/spark/run far
DEADLINES=on DASHBOARDS_PER_S=3 ETL_PER_S=0.1 SEED=2 testing/spark/run far-overload    # with finishWithinSeconds
```

`testing/spark/run overload` overloads links of 10 Mbit/s that have no delay.

## Comparing with plain Spark

```sh
testing/spark/run compare                                      # everything, with 2,000 seeds
TESTS='subquery/.*' FIRST_SEED=5000 SEEDS=100 AT_ONCE=12 testing/spark/run compare
```

This runs Spark's own SQL tests and seeded random statements and DataFrame calls, over sharded tables, with TLS and tokens. Each must give plain Spark's
result or a clear refusal. It prints each difference, and counts those that were equal, were refused, and crossed sites. It also watches each executor for rows of restricted
tables, and must catch a wrong result and a leak that it plants itself. Spark's tests under `udf`, `udaf` and `udtf` are left out, since they need Spark's own test runner.

CI runs a part of it in `testing/spark/run short`, beside `safety`, `scheduling`, `sessions`, `leases`, `kryo`, `spare` and `speeds`, and runs `iceberg-short`. `stages`, `faults` and `spare-faults` have longer cases. With a whole distribution of Spark at `SPARK_HOME`,
`testing/spark/run thrift` checks a real Thrift server.

## Iceberg's file access

`S3FileIO` is refused because it has one endpoint for all buckets.

## Further rules and reasons

- **A statement that cannot end in time is refused at once.** The driver adds up the work that is due before it at each site, with a margin of half. It also refuses one that would make an admitted statement late,
and batch whose time would go to a stream of far more valuable statements. These refusals are not in Tollgate's history. With nothing in its way, a statement is refused only if its earlier runs needed twice its time of all cores.
- **A free slot goes to the earliest deadline,** after any statement that has none. A statement may also use the cores of its tenant's statements that are due later. Together they start no more tasks than the cores that others have not reserved. With the fair scheduler, all these run in the default pool.
- **Its scans stay at their data.** They move only if that gives a floor which their own site has not given within half of the stage's slack, or by `maxWaitSeconds`. A `maxWaitSeconds` of 0 means as long as the deadline allows.

For deadlines, it learns how long each step keeps the slots of each site, round trips included, and scales a new step by how slow its site has been. `testing/spark/run sizes` shows how far off the estimates are.

So that a write which loses its lease changes nothing, the extension uses version 1 of Hadoop's commit algorithm, and refuses a write whose own options name another.

MLlib's `overwrite().save` deletes the old model before any admission, so it is refused if the path holds anything. Save to a new path, and then delete the old model.
Each part of a model is a write of its own. If a later part is refused, delete the unfinished folder before you save there again.

Delta lists the files of a `SHALLOW CLONE` with no relay. Parquet footers, `CONVERT TO DELTA` and `ANALYZE TABLE` all expose each column's least and greatest value, which is why residency covers them. Of a group's keys, only those that the statement names leave. Those that Spark adds stay.

With `aggregatesMayLeave`, each process at a forbidden site tries to open the first file that it finds, and reads none of its bytes. Any driver deletes another's scratch folders once they have not changed for 7 days. A live driver touches those at its own site every hour. Rows that are gone from another site when a statement comes to fetch them are made again.

`testing/spark/run overload` sends 5 queries a second over 10 Mbit/s links for two minutes, and counts those done within 15 s. It sets `spare_up_to: 0`, so plain Spark wins there while links are not overloaded.
