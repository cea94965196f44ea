# NEW2503. PySpark's `sortBy` of a bucketed table's sums can be refused as a sample

Status: fixed

A tester that was a model found it with real PySpark, in the fix of [NEW2360](bug-NEW2360-late-sample-of-bucketed-sums.md). It takes restricted sums, or a DataFrame that Arrow has collected.
`sortBy` and `sortByKey` of its RDD are refused, and so is the function `rand()` with no seed on its cache. Setting `spark.sql.sources.bucketing.enabled` to false avoids it.

**Cause.** PySpark picks a sort's bounds with a seeded sample, and the DataFrame function draws a seed at once. The extension sees both just as it sees a program's own.

**Fix.** [A read by bucket is refused](../spark-refusals.md#buckets) until `spark.sql.sources.bucketing.enabled` is false, and no sample is refused after that. `Samples`, with its 94 lines, is gone.

**Tests.** `BucketsTest.aCacheOrAnRddByBucketIsRefused` failed before. `aRandomColumnOfCachedSumsIsNotRefusedWithBucketsOff` covers the remedy.
