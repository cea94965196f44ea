# EN10. A seeded sample of a bucketed table picks other rows

Status: fixed

The sum of `spark.table("t").cache().sample(0.1, 3)` differs from plain Spark's on the same files. So does `TABLESAMPLE ... REPEATABLE` under a `GROUP BY` of the bucket's column.

**Found by** a tester that was a model, on real processes.

**Cause.** The extension's `Rules` turn bucketed reads off, where plain Spark has a partition for each bucket.

**Right.** Plain Spark's rows.

**A fix that was undone.** Spark planned with buckets, and where nothing depended on the partitions, the cutter turned them off and ran `EnsureRequirements` again. The case and 22 other statements then matched plain Spark.
But a tester that was a model showed worse: Spark drops a `repartition` or `CLUSTER BY` that the buckets satisfy, and nothing put it back, so `dropDuplicates` kept other rows. Sums of restricted shards could no longer be cached, either.
The choice must be made before Spark plans, for each relation, and a plan does not say that it will become an RDD.

**Fix.** `Buckets` is a planner strategy, so it chooses before `EnsureRequirements` has relied on anything. A query gets plain Spark's whole plan if a sample, a random value or an unknown step lies above a bucketed scan, or if it is planned for a cache, an RDD or a checkpoint.
Any other has its buckets switched off, as before. So have the sums of rows that may not reach the driver, unless the query samples.
A filter on the bucket's column also changes plain Spark's partitions, so such a scan is read whole where those matter. [NEW2360](bug-NEW2360-late-sample-of-bucketed-sums.md) is the rest.

**Cost.** Such a query reads its table whole at one site, and is refused if no site may have all of it.

**Tests.** `BucketsTest`, and `Layouts` in `testing/spark/run leases`. On real processes, 26 more statements over three shards matched plain Spark, the undone fix's `dropDuplicates` among them.

**Since then,** a read by bucket [is refused](../spark-refusals.md#buckets), and that has replaced this fix and its tests.
