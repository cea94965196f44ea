# NEW2261. Hadoop's `FileSystem` and `rdd.checkpoint()` changed only one copy of a folder

Status: fixed

A developer that was a model found it while fixing [KN2](bug-KN2-rdd-writes-one-copy.md), of which it is the rest.

**Cause.** Neither has a plan, or a job that says where it writes. We had wrongly taken it that no extension could see a call to a file system.

**Fix.** A job is refused if it would write a checkpoint to such a folder. On the driver, Hadoop is given a subclass of each file system, which checks each change.
Other ways to write are [NEW2264](bug-NEW2264-own-code-changes-one-copy.md).

**What lost,** by argument. A wrapper breaks callers that cast to `LocalFileSystem` or `S3AFileSystem`. A class named in `fs.file.impl` would be looked for on executors too.
An instance put in Hadoop's cache is lost at the first `close`. A Java agent needs a JDK or a new option.

**Cost.** Each change on the driver resolves the folders' real paths. A program that updated its own site's copy in this way must do so outside Spark.

**Tests.** `JobGateTest.theDriversOwnCodeDoesNotChangeOneOfSeveralCopies` and `anRddIsNotCheckpointedInOneOfSeveralCopies`.

**Since then,** copies [must be read-only](../spark-refusals.md#copies), and that has replaced the subclasses and their tests.
