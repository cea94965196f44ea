# NEW45. A Spark view lacks a shard that was out of sight when it was made

Status: open

Found by a tester that was a model, on real processes.

A shard was unmounted while a temporary view was made, and back before its first query. That counted half the rows, with no error.

**Cause.** Spark lists a view's files once. `Folders.checkVisible` looks at the folder only when a query is planned, and takes a visible one that was not listed for one that was pruned.

**Not tried.** Comparing with all the files of Spark's listing, before pruning.

**Expected failure.** `CutterTest.aShardThatWasUnseenWhenAViewWasMadeIsNotLeftOut`.
