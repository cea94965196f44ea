# NEW66. SQL on a file pattern left out an unseen shard

Status: fixed

Found by a tester that was a model, on real processes.

With sin's folder unmounted at the driver, ``SELECT count(*) FROM parquet.`/dc/*/jan` `` counted half the rows, and a CTAS stored them.

**Cause.** The fix of [NEW50](bug-NEW50-spark-unseen-partition.md) kept only a reader's patterns. SQL on files is another kind of plan, of which Spark keeps only the matches.

**Fix.** `Listing.keepingPatterns` keeps that pattern among the options too. An `IDENTIFIER` clause becomes a name only after the rule has run, so `LateNames` applies the rule then, as it does that of `DriverReads`.

**Test.** `ListingTest.aPatternInSqlIsCheckedAsAReadersIs`, whose five cases failed without the fix.

**Rerun.** The tester's script holds: the query and the CTAS are refused.
