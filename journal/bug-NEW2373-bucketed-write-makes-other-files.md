# NEW2373. A sorted or repartitioned write from a bucketed table can make other files than plain Spark

Status: open

A tester that was a model found it on real processes: 199 files in place of 8. It is a rest of [EN10](bug-EN10-sample-of-a-bucketed-table.md). The rows are right.

**Cause.** `Buckets` switches buckets off for every write, even one that keeps its query's layout.

**Right.** Plain Spark's files. No fix has been tried.

**Expected failure.** `BucketsTest.aSortedWriteKeepsTheBuckets`.
