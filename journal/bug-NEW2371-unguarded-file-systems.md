# NEW2371. In Spark, a `FileSystem` whose class is final, or that was made before the session, can change one copy of a folder

Status: open

A developer that was a model saw the first on real processes, in the `safety` trial. Both are the rest of [NEW2264](bug-NEW2264-own-code-changes-one-copy.md).

**Cause.** The guard is a subclass. A final class can have none, and an instance keeps its class.

**Right.** The session is refused. That was not built. For early instances it needs a way to tell a program's from Spark's own, which are in the same cache.

**Expected failure.** `JobGateTest.aFileSystemFromBeforeTheSessionDoesNotChangeOneOfSeveralCopies`.
