# NEW221. Spark's `metadataOnly` left out an unseen shard

Status: fixed

Found by a tester that was a model, on real processes.

With the deprecated `spark.sql.optimizer.metadataOnly`, `SELECT DISTINCT` of a partition column silently left out a folder that the driver could not see.

**Cause.** The optimizer answers from its listing and removes the scan, so `Listing` checked nothing.

**Fix.** The extension turns that setting off before each plan is optimized, as it does four others. Spark warns each time that a deprecated setting is set, so only those that are on are set.

**Test.** `RulesTest`. **Rerun.** The tester's statement is refused, with "sees nothing".

**Cost.** Such a query now scans its table. A partition whose files have no rows is no longer in its result, as in Spark with its default setting.
