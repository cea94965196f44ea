# NEW109: a closure's state ran on from one partition into the next

Status: fixed

**Found by** a tester that was a model, on an idle estate. A `mapPartitions` that gathers its rows in a captured list gave 7,800 rows for 1,200.
A filter by a seeded `Random` and a UDF with a counter differed from plain Spark too, and an `INSERT` into a Delta table with an identity column failed.

**Cause.** Spark deserializes an RDD and its closures once for each task, and so for each partition. The extension folds several partitions into one task, to keep within the reserved cores.
`OwnContextRdd` gave each a task context of its own, but they shared one copy of the closures.

**Fix.** `OwnContextRdd`'s parent travels as bytes (`FreshParent`), and is deserialized for each partition. Copying it at the executor was rejected on reading Spark's `AccumulatorV2`:
a second trip through serialization makes an accumulator take itself for the driver's, and it then reports nothing.

**Cost.** One deserialization for each partition, as in plain Spark. It was not timed.

**Test.** `OwnContextRddTest`, which failed before the fix. All four cases of the tester's script now equal plain Spark.
