# EN10. A seeded sample of a bucketed table picks other rows

Status: open

The sum of `spark.table("t").cache().sample(0.1, 3)` differs from plain Spark's on the same files. So does `TABLESAMPLE ... REPEATABLE` under a `GROUP BY` of the bucket's column.

**Found by** a tester that was a model, on real processes.

**Cause.** The extension's `Rules` turn bucketed reads off, where plain Spark has a partition for each bucket.

**Right.** Plain Spark's rows.

**A fix that was undone.** Spark planned with buckets, and where nothing depended on the partitions, the cutter turned them off and ran `EnsureRequirements` again. The case and 22 other statements then matched plain Spark.
But a tester that was a model showed worse: Spark drops a `repartition` or `CLUSTER BY` that the buckets satisfy, and nothing put it back, so `dropDuplicates` kept other rows. Sums of restricted shards could no longer be cached, either.
The choice must be made before Spark plans, for each relation, and a plan does not say that it will become an RDD.

**Expected failure.** `testing/bugs/run --scripts EN10` shows it.
