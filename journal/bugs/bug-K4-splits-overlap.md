# Spark's splits overlapped, and its samples differed between runs

Status: fixed

A tester that was a model found it on 00a83f6. With a small `targetSeconds`, a sixth of the rows were in both halves of a `randomSplit`.

**Cause.** Partitions were folded into as many as the step had cores, which is learned, and a sample's seed depends on the partition.

**Fix.** Every step sees Spark's own partitions. They are folded only where a job ends, and a file of rows keeps them apart. [The entry on cuts](../spark-cuts.md)
has the options that were weighed.

**Test.** `SameResults` in `testing/spark/run safety`, which runs each twice, and the random programs of `testing/spark/run compare`.

**Rerun.** It has no script. That trial follows its steps on real processes, and passes.

**Cost.** A sample of a sharded table brings the scanned columns to one site.
