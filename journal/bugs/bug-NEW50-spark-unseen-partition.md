# NEW50. Spark left out an unseen partition that is kept apart, or an unseen match of several patterns

Status: fixed

Found by a tester that was a model, on real processes, and at the same time by reading the code for [NEW45](bug-NEW45-spark-view-misses-late-shard.md).

With sin's folder unmounted at the driver, a table with a partition's `LOCATION` there counted half its rows. So did `read.parquet("/dc/*/jan", "/dc/*/feb")`.

**Cause.** The check knew only the table's own location and a reader's single path. Of several patterns, Spark keeps only what they matched.

**Fix.** `Listing` asks the catalog where the scan's partitions lie. A rule keeps a reader's patterns among its options, before Spark resolves them.

**Test.** `ListingTest.aPartitionOutsideItsTablesFolderMustBeSeen` and `severalPatternsAreCheckedAsOneIs`, which failed without the fix.

**Rerun.** The tester's script holds.
