# EN10. A seeded sample of a bucketed table picks other rows

Status: fixed

The sum of `spark.table("t").cache().sample(0.1, 3)` differs from plain Spark's on the same files. So does `TABLESAMPLE ... REPEATABLE` under a `GROUP BY` of the bucket's column.

**Found by** a tester that was a model, on real processes.

**Cause.** The extension's `Rules` turn bucketed reads off, where plain Spark has a partition for each bucket.

**Fix.** Spark plans with buckets again. A scan that reads by bucket keeps its partitions, and runs whole at one site. If nothing depends on the partitions, the cutter turns the buckets off and adds the shuffles, so such a query still runs folder by folder.

**What lost,** by argument. To turn the setting on only for some statements races with the session's other threads, and cannot know that a plan will become an RDD.

**Cost.** A cache, RDD or sample of a sharded, bucketed table reads all its files at one site.

**Tests.** `BucketsTest`, and `Layouts` in `testing/spark/run leases`.
