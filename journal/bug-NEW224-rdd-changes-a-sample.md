# NEW224. An RDD or a checkpoint changes a seeded sample

Status: open

Found by a tester that was a model, on real processes, with [NEW222](bug-NEW222-cache-changes-a-sample.md).

`df.localCheckpoint().sample(0.1, 42)` of a sharded table has 3,024 rows, and plain Spark's 3,086. The tester saw a difference after `javaRDD()` too. The rows are a true sample, but other ones.

**Cause.** `PlacedExec.doExecute` reads a table folder by folder, so its RDD has other partitions than plain Spark's.

**Weighed, and not built.**

- The cut that fixed caches. By reading, `doExecute` also serves Spark Connect's results and Delta's writes, and cannot tell them from a checkpoint. Each of their filters would then pull whole columns across links.
- A refusal. An RDD's sample is code that the extension does not see.
- Running each file split as a partition of its own, and joining them at the driver's site in plain Spark's order. That would cost no traffic for filters and projections, and is the fix left to try. There was no time to build and test it.

**Meanwhile,** sample the DataFrame itself, or cache it first.

**Test.** `CutterTest.anRddGetsPlainSparksPartitions`, an expected failure. It checks the cut that `doExecute` uses, not a sample's rows.
