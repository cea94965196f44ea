# Spark hung on an Observation, and ignored a cancellation

Status: fixed

A tester that was a model found it on 00a83f6. `Observation.get` never returned. `cancelJobGroup` did nothing during a transfer. A partitioned write from a
sorted cache failed with `FileAlreadyExistsException`.

**Cause.** The observer was hidden inside the extension's node. Spark cancels only jobs, and a transfer is none. The write relied on an order that joining
partitions had broken.

**Fix.** The node shows its observers to Spark. A job with no tasks stays open during each wait. A write from a cache keeps Spark's partitions. [The entry on
cuts](../spark-cuts.md) has the options that were weighed.

**Test.** `SameResults`, in `testing/spark/run safety`.

**Rerun.** It has no script. That trial follows its steps on real processes, and passes.
