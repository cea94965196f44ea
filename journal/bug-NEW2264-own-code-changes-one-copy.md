# NEW2264. A task's own code, or `java.io`, can change one copy of a folder

Status: open

A developer that was a model found it while fixing [NEW2261](bug-NEW2261-direct-writes-change-one-copy.md), of which it is the rest.

**Cause.** Only the driver's `FileSystem` classes are guarded. An executor's are not, nor is `FileContext`, nor an instance that was made before the `SparkSession`. Nothing in a process can guard `java.io` or a script.

**Right.** The change is refused. A read-only mount does that. A scan of another copy than the driver's notices the difference, and fails.

**Expected failure.** `JobGateTest.fileContextDoesNotChangeOneOfSeveralCopies`.
