# NEW2360. A later sample of a bucketed table's sums or joins can pick other rows

Status: fixed

A developer that was a model found it while fixing [EN10](bug-EN10-sample-of-a-bucketed-table.md), of which it is the rest. On real processes, a sample's sum was 253 in place of 177.

**Cause.** Plain Spark groups or joins by the bucket's column with no shuffle. The extension still shuffled in two cases.
A DataFrame keeps its first plan, so one that had already run or been explained had that for a checkpoint, or for PySpark's `rdd`. And sums of rows that may not reach the driver are made folder by folder, even for a cache.

**Fix.** A plan that ignores buckets now carries plain Spark's plan too, and a checkpoint or PySpark's `rdd` runs that one. Both list their files together.
Two cases keep the shuffle: restricted sums, and a DataFrame whose only RDD was made for Arrow. `Samples` follows those rows through caches, RDDs and checkpoints, and refuses Spark's samples of them.
What it cannot see is [NEW2500](bug-NEW2500-other-partitions-than-the-buckets.md).

**What lost,** by argument. To give every RDD the buckets would have each query over Spark Connect read its tables whole at one site. To refuse the cache or the RDD itself would stop many programs that never sample.

**A wrong guess.** Two runs of plain Spark on files that were written anew pick other rows, which looked like a fault of the fix. Compare on the same files.

**What it first missed.** A tester that was a model got other values from a seeded `randstr`. That is now refused too, and its case in `BucketsTest` failed before.

**Cost.** A query that ignores buckets is planned twice. A sample of those two cases is refused even without a seed, since Spark gives it one at once, and even after a shuffle. That includes MLlib's own samples, and [PySpark's sorts](bug-NEW2503-sort-refused-as-a-sample.md).

**Tests.** `BucketsTest`, and `Layouts` and `Refusals` in `testing/spark/run short`. With real PySpark, 23 programs gave plain Spark's rows or that refusal.

**Since then,** a read by bucket [is refused](../spark-refusals.md#buckets), and that has replaced this fix and its tests.
