# NEW224. An RDD or a checkpoint changed a seeded sample

Status: fixed

Found by a tester that was a model, on real processes, with [NEW222](bug-NEW222-cache-changes-a-sample.md).

`df.localCheckpoint().sample(0.1, 42)` of a sharded table had 3,024 rows, and plain Spark's 3,086. The tester saw a difference after `javaRDD()` too.

**Cause.** `PlacedExec.doExecute` read a table folder by folder, so its RDD had other partitions than plain Spark's.

**Fix.** It now asks for plain Spark's partitions, as a cache does. `Interleaving` breaks each of them into pieces that lie in one folder. The pieces run beside their folder, and are joined in order at the driver's site.
That is right for steps that go row by row: filters, projections and joins with a small table. So those move no more bytes than before, and a cache or a `mapPartitions` over them moves fewer.

**Weighed, and not built.**

- Running the whole scan at one site, as caches did. `doExecute` also serves Spark Connect's results, `toPandas` and Delta's writes, so each of their filters would pull whole columns across links.
- Telling those callers from a checkpoint by the stack. Spark keeps a plan's RDD, so a checkpoint after `toPandas` would get the wrong one.
- A refusal. An RDD's sample is code that the extension does not see.

**Cost.** An RDD of a sort within partitions is now made at one site, which reads the other folders unfiltered.

**Tests.** `InterleavingTest` and `CutterTest.aCacheOrAnRddGetsPlainSparksPartitions`. `testing/spark/run safety` compares seeded samples of an RDD, a checkpoint and a cache with plain Spark's.
