# NEW2264. A task's own code, or `java.io`, can change one copy of a folder

Status: fixed

A developer that was a model found it while fixing [NEW2261](bug-NEW2261-direct-writes-change-one-copy.md), of which it is the rest.

**Cause.** Only the driver's `FileSystem` classes are guarded. An executor's are not, nor is `FileContext`, nor an instance that was made before the `SparkSession`. Nothing in a process can guard `java.io` or a script.

**Right.** The change is refused. A read-only mount does that. A scan of another copy than the driver's notices the difference, and fails.

**Fix.** Each executor guards its file systems before its first task, and `FileContext`'s classes are guarded too. Hadoop is given the subclasses through its caches of constructors, which hold for every class loader.
What passes no such class is [NEW2361](bug-NEW2361-java-io-changes-one-copy.md).

**Cost.** Each change by a task resolves the folders' real paths.

**Tests.** `JobGateTest.fileContextDoesNotChangeOneOfSeveralCopies`, and `Refusals` in `testing/spark/run safety`.

**Since then,** copies [must be read-only](../spark-refusals.md#copies), and that has replaced the subclasses and their tests.
