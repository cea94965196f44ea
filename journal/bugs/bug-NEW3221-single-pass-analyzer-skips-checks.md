# NEW3221. A session can turn on an analyzer that skips the extension's checks

Status: fixed

A tester that was a model found it after [NEW3220](bug-NEW3220-hive-drops-the-early-rules.md). With `spark.sql.analyzer.singlePassResolver.enabled`, `inputFiles` named the partitions of a table that may not reach the driver.

**Cause.** Spark's experimental analyzer runs none of an extension's analysis rules. The extension turns other settings off only after analysis.

**Fix.** That setting and `dualRunWithLegacy` are made static, so no session can change them, and a session that begins with one is refused.

**Test.** `PartitionValuesTest.sparksOtherAnalyzerIsNoWayAround`.
