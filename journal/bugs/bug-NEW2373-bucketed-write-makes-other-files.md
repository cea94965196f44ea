# NEW2373. A sorted or repartitioned write from a bucketed table can make other files than plain Spark

Status: fixed

A tester that was a model found it on real processes: 199 files in place of 8. It is a rest of [EN10](bug-EN10-sample-of-a-bucketed-table.md). The rows are right.

**Cause.** `Buckets` switches buckets off for every write, even one that keeps its query's layout.

**Fix.** `Buckets` asks `FileWrite` whether the write keeps its query's layout.

**Cost.** Such a write reads its table whole at one site.

**Test.** `BucketsTest.aSortedWriteKeepsTheBuckets`.

**Since then,** a read by bucket [is refused](../spark-refusals.md#buckets), and that has replaced this fix and its tests.
