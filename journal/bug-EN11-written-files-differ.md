# EN11. A write that repartitions, or sorts within partitions, does not make plain Spark's files

Status: open

A table of three shards is written after `sortWithinPartitions`, and makes one file in place of six. After `repartition(3)`, each file has other rows than in plain Spark. The table's rows are right.

**Found by** a tester that was a model, on real processes.

**Cause.** `FileWrite` takes the user's sort for the writer's own, and cuts the plan folder by folder.

**Right.** Plain Spark's files. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts EN11` shows it.
