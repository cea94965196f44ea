# NEW2371. In Spark, a `FileSystem` whose class is final, or that was made before the session, can change one copy of a folder

Status: fixed

A developer that was a model saw the first on real processes, in the `safety` trial. Both are the rest of [NEW2264](bug-NEW2264-own-code-changes-one-copy.md).

**Cause.** The guard is a subclass. A final class can have none, and an instance keeps its class.

**Right.** The change is refused.

**A first attempt.** A local file system that Hadoop made before the session now has its inner one replaced by a guarded one. That covers `FileSystem.get` for local and NFS mounts.
`JobGateTest.hadoopsLocalFilesFromBeforeTheSessionDoNotChangeOneOfSeveralCopies` shows it, and real PySpark's `delete` was refused.

**What that left.** A final class, an early instance of another kind, such as HDFS's, and one that a program makes with `new` or takes from `getRaw`.

**What lost,** by argument. To refuse the session would stop every program on a vendor's final class, and Spark's own early instances cannot be told from a program's.
A wrapper around a final class would fail each cast to it, and stay in Hadoop's cache once closed. A Java agent could guard them all, but needs a new option on every driver and executor.

**Fix.** [No driver or executor starts where it could write such a folder](../spark-refusals.md#copies), so a file system's class no longer matters. The guard is gone: 199 lines, for 282 new ones.

**Tests.** `Copies`, in `testing/spark/run sessions`, fails without the check. In `safety`, it tries five ways to write, on the driver and in a task. `ReadOnlyCopiesTest` and `MountsTest` have its cases.
