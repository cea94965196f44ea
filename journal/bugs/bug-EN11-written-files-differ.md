# EN11. A write that repartitions, or sorts within partitions, does not make plain Spark's files

Status: fixed

A table of three shards is written after `sortWithinPartitions`, and makes one file in place of six. After `repartition(3)`, each file has other rows than in plain Spark. The table's rows are right.

**Found by** a tester that was a model, on real processes.

**Cause.** `FileWrite` takes the user's sort for the writer's own, and cuts the plan folder by folder.

**Fix.** A write that keeps its query's layout is cut as a cache is, in plain Spark's partitions. A sort counts as the writer's only if it has just as many keys as the table's partitions and buckets need.

**Test.** `Layouts`, in `testing/spark/run leases`.
