# NEW2361. `java.io` or a script can change one copy of a folder

Status: fixed

A developer that was a model found it while fixing [NEW2264](bug-NEW2264-own-code-changes-one-copy.md), of which it is the rest.

**Cause.** Such code passes none of Spark's or Hadoop's classes. Hadoop's classes that miss their guard are [NEW2371](bug-NEW2371-unguarded-file-systems.md).

**Why the extension cannot refuse the call.** The driver's own `Files.write`, or a Python program's `open`, makes no call that the extension sees, and can come before it is loaded.
A `SecurityManager` would cover only Java, and cannot be installed from JDK 18 on without an option. Only the host can refuse, by a read-only mount. A scan of another copy than the driver's notices the difference, and fails.

**Fix.** The extension can still see whether the host would refuse. [No driver or executor starts where it could write such a folder](../spark-refusals.md#copies).
`GuardedFileSystems` and its hook in each task had 199 lines. The plugin and its checks have 282, so this cure is longer.

**Tests.** `Copies`, in `testing/spark/run sessions`, fails without the check. In `safety`, it tries five ways to write, on the driver and in a task. `ReadOnlyCopiesTest` and `MountsTest` have its cases.
