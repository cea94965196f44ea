# KN2. saveAsTextFile changed only one copy of a folder

Status: fixed

A tester that was a model found it on real processes. Drivers at fra and sin then counted 200 and 100 rows.

**Cause.** An RDD's write has no plan, and only plans were checked.

**Fix.** A write by Hadoop's old API is refused when it asks for credentials, before it makes anything. Every write is checked again when its job is submitted. Spark has made the empty output folder by then, so any refusal removes that. With the new API, empty folders above it can stay.

Checkpoints, and code that calls a file system itself, are [NEW2261](bug-NEW2261-direct-writes-change-one-copy.md).

**Test.** `JobGateTest.anRddIsNotWrittenToOneOfSeveralCopies`.
