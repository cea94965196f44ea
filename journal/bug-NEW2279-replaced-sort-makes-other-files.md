# NEW2279. A sort by one column before `partitionBy` of another makes other files than plain Spark

Status: open

A tester that was a model found it on real processes. It is the rest of [EN11](bug-EN11-written-files-differ.md). The rows are right.

**Cause.** The plan that `FileWrite` sees ends in the writer's own sort, so it joins the partitions.

**Expected failure.** `FileWriteTest.aSortThatTheWritersOwnReplacesKeepsThePartitions`.
