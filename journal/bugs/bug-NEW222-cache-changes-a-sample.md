# NEW222. A cache changed a seeded sample

Status: fixed

Found by a tester that was a model, on real processes. `df.cache().sample(0.1, 42)` of a sharded table had 3,024 rows, and plain Spark's 3,086.

**Cause.** A cache was filled folder by folder, so it had other partitions than plain Spark's. The later statement that samples it cannot change them.

**Fix.** `Cutter.cutForCache` asks for plain Spark's partitions, wherever the places of the cache's rows depend on a scan's. A cached aggregate or limit is cut as before.

**Test.** `CutterTest.aCacheGetsPlainSparksPartitions`.

**Rerun.** The tester's case gives 3,086 rows. Samples also equal plain Spark's for caches of a filter, a repartition, a sort within partitions, a broadcast join, a union, one shard, no rows and a top 500.

**Cost.** Such a cache is filled at one site. So a filter of several folders no longer runs beside each, and their columns cross links unfiltered. That is billed, and `maxUsd` can refuse it.

[NEW224](bug-NEW224-rdd-changes-a-sample.md) later removed that cost, and fixed RDDs and checkpoints too.
