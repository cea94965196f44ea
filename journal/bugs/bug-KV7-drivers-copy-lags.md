# KV7. A Spark driver's lagging copy silently gives fewer rows

Status: fixed

A reviewer that was a model found it by reading. The test showed it: with the second of two days missing from the driver's copy, a scan had one file and no error.

**Cause.** Every other copy was compared with the driver's list, and that list with nothing. Nobody had said which copy is right.

**Fix.** A folder with copies [names its primary](../spark-leaks.md#the-primary-copy), and the driver compares Spark's list with it before each scan.

**Limits.** A change that keeps name, length and time was missed until [MA10](bug-MA10-stale-copy-of-equal-length-and-time.md). Delta's log is compared when the scan is cut, so a DataFrame that was planned earlier keeps its snapshot, as in plain Spark.

**Test.** `PrimaryCopiesTest`, and `SettingsTest.aFolderWithCopiesNamesItsPrimary`.
