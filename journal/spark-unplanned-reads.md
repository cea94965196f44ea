# Files that Spark opens without a plan

## The problem

Residency was enforced on physical plans. The check that a count of a restricted table runs only at its sites then failed at random: to infer the schema,
Spark had read a Parquet footer on an executor elsewhere. A footer holds each column's least and greatest value. We first gave that check a schema, which hid the fault. It is restored.

A search of Spark's source for other such reads found four kinds. `UnplannedReads`, in `testing/spark/run safety`, tries each, and notes every process that opens a file.
Before this change, two tables that were each allowed at one site were opened at all three.

| read | where Spark does it |
| --- | --- |
| Parquet footers, and merged ORC schemas | a job on any executor |
| RDDs of files, which also infer multi-line CSV, JSON and XML | a job on any executor |
| An ORC or Avro schema, Delta's log, `ADD FILE` | the driver, with no job |
| Listing more than 32 folders | a job on any executor |

The last shows only names, so it is no leak, but it was a wrong result. An executor that does not mount a catalog's partition takes it for an empty one.
With a table of 40 partitions mounted only at its own site and on the driver, `count(*)` gave 12 of 40 rows. The trials had missed it, because on one machine every process sees every file.

`ANALYZE`, and inference from plain CSV and JSON lines, are ordinary plans, and were already held.

## Options

| option | outcome |
| --- | --- |
| Wrap Hadoop's `FileSystem`, and refuse in `open` | Not built. It is the one place that every read passes, but it cannot place anything, so inference would fail on some executors and not on others. Hadoop caches file systems, an option can name another, and `getLocal` and S3A's committers cast to their own classes. |
| A `SparkListener` that cancels such jobs | Not built. It hears of a job after its tasks may have started. |
| An executor plugin | Not built. It is not told a task's partition, and Spark ignores what it throws. |
| A gate before the scheduler's queue, and an analyzer rule for the driver's own reads | Chosen. |

The gate runs on the submitting thread and sees the whole lineage, so a refusal comes before any task. It uses a setter that Spark keeps for its tests, which is
tolerable only because the extension starts on no other version. The analyzer rule is the weaker half, since it lists the ways to name a source. For formats it lists the
harmless ones, so an unknown one is refused.

RDDs of restricted files are refused rather than placed, as `df.rdd` is. Pinning their first stage is easy, but a later shuffle or `saveAsTextFile` could go anywhere.

Listings and footers could have gone to the sites that keep each folder. But only the driver is sure to see a folder above several sites' shards, and under dynamic allocation every
`CREATE TABLE` would wait for an executor at each site. So the driver does them, on 32 threads, and only a footer that may not reach it goes to its site. A table of
very many folders is then listed more slowly than by a large cluster. We did not measure that.

## Whom Spark Connect bills

Connect's statements were billed to the server's user, so any client escaped its own budget. Connect has no login: `user_id` is whatever the client says. Billing that by default would let a client
spend another's budget, so it is refused until the operator says that something checks it.

The user's name is in each job's tags, but a session's `spark.*` settings become local properties, tags included. And a request for a schema has no tag, although it runs statements to infer
a CSV file's. So we look the active session up in the server's own table of sessions.
