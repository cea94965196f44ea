# NEW2500. A cache or RDD of a bucketed table's sums can have other partitions than in plain Spark

Status: fixed

A developer that was a model found it while fixing [NEW2360](bug-NEW2360-late-sample-of-bucketed-sums.md), of which it is the rest. The rows are right.

**Cause.** Restricted sums are made folder by folder, and Spark keeps the RDD that it made for Arrow. Both have a shuffle's partitions in place of the buckets.
Spark's samples of them are refused. `spark_partition_id`, `zipWithIndex` and a program's own seeded code are not. Nor is a sample by PySpark's RDD whose pickled functions exceed 1 MB, since those are broadcast.
A sorted write of restricted sums has the shuffle's files too: a tester that was a model got 5 in place of 4, on real processes.

**Right.** Plain Spark's partitions. No site may have all of some restricted tables, and to refuse all code that could look at a partition would refuse every RDD.

**Fix.** [A read by bucket is refused](../spark-refusals.md#buckets) until `spark.sql.sources.bucketing.enabled` is false. Plain Spark then shuffles too, and has the same partitions. `Buckets` and `Samples` had 250 lines, and `Steps.checkNoBuckets` has 20.

**Tests.** `BucketsTest.aCacheOrAnRddByBucketIsRefused` failed before. `Refusals`, in `testing/spark/run safety`, compares samples of restricted sums with plain Spark's once buckets are off.
