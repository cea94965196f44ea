# NEW2279. A sort by one column before `partitionBy` of another makes other files than plain Spark

Status: fixed

A tester that was a model found it on real processes. It is the rest of [EN11](bug-EN11-written-files-differ.md). The rows are right.

**Cause.** The plan that `FileWrite` sees ends in the writer's own sort, so it joins the partitions.

**Fix.** A write is marked before it is optimized, if its query sorts.

**Test.** `RulesTest.aSortThatTheWritersOwnReplacesKeepsThePartitions`.
