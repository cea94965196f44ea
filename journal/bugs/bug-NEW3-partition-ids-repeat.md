# Different partitions saw one partition ID in Spark

Status: fixed

A tester that was a model found it on 00a83f6. Keys made from `TaskContext.getPartitionId()` repeated, and an export's files overwrote one another.

**Cause.** One task computed several partitions, and each saw the task's context.

**Fix.** Each partition gets a context of its own, with its own number. [The entry on cuts](../spark-cuts.md) has the options that were weighed.

**Test.** `SameResults`, "the first row of each partition", in `testing/spark/run safety`.

**Rerun.** The tester's script holds.
