# NEW2360. A later sample of a bucketed table's sums or joins can pick other rows

Status: open

A developer that was a model found it while fixing [EN10](bug-EN10-sample-of-a-bucketed-table.md), of which it is the rest. The rows that are sampled from are right.

**Cause.** Plain Spark groups or joins by the bucket's column with no shuffle. The extension still shuffles in two cases.
A DataFrame keeps its first plan, so one that has already run or been explained has that for a checkpoint, or for PySpark's `rdd`. And sums of rows that may not reach the driver are made folder by folder, even for a cache.

**Right.** Plain Spark's rows, or a refusal of the sample. To refuse the cache or the RDD itself would stop many programs that never sample.

**Expected failure.** `BucketsTest.aCheckpointOfAPlannedDataFrameKeepsTheBuckets`, and `testing/bugs/run --scripts NEW2360`.
