# NEW2503. PySpark's `sortBy` of a bucketed table's sums can be refused as a sample

Status: open

A tester that was a model found it with real PySpark, in the fix of [NEW2360](bug-NEW2360-late-sample-of-bucketed-sums.md). It takes restricted sums, or a DataFrame that Arrow has collected.
`sortBy` and `sortByKey` of its RDD are refused, and so is the function `rand()` with no seed on its cache. Setting `spark.sql.sources.bucketing.enabled` to false avoids it.

**Cause.** PySpark picks a sort's bounds with a seeded sample, and the DataFrame function draws a seed at once. The extension sees both just as it sees a program's own.

**Why the fix stays.** A refusal that names its cure is better than other rows in silence. Plain Spark's partitions, as in [NEW2500](bug-NEW2500-other-partitions-than-the-buckets.md), would remove both.

**Expected failure.** `BucketsTest.aRandomColumnWithNoSeedIsNotRefusedAsASample`.
