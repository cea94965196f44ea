# NEW45. A Spark view lacked a shard that was out of sight when it was made

Status: fixed

Found by a tester that was a model, on real processes.

A shard was unmounted while a temporary view was made, and back before its first query. That counted half the rows, with no error.

**Cause.** Spark lists a view's files once. The extension looked at the folder only when a query was planned, and took a visible one that was not listed for one that was pruned.
Its refresh after a refusal did not help, since that listed the files again while the shard was still away.

**Fix.** `Listing` looks at each place in a folder with a copy elsewhere where the scan reads nothing. Either Spark's list has files there that the filters leave out, or the driver
must now see the folder, and find nothing to read in that place. Otherwise the statement is refused. The list is never refreshed: that could change the type of a partition column, and a DataFrame that has run
keeps its scan's files anyway. A catalog's table is dropped from Spark's cache, so its next statement runs.

The same mistake, found by reading and fixed with it:

- Spark caches a catalog table's files by partition, so partitions that were listed earlier vouched for the others of their folder.
- `MSCK REPAIR` while a shard was away left its partitions out of the catalog, or dropped them. It is refused.
- An RDD of a pattern, as `textFile("t/o=*")`, was refused only if it found files abroad. It is now refused if it could match there.
- A folder with a copy at the driver's site and another elsewhere was not checked at all.
- Partitions that are kept apart, and several patterns: [NEW50](bug-NEW50-spark-unseen-partition.md).

**Test.** `ListingTest`, `FoldersTest.anRddIsRefusedIfItsPatternCouldMatchAbroad` and `DestinationsTest.partitionsAreNotLookedForWhileAShardIsUnseen` failed without the fix.
`Refusals.unseenFolder` has a view and an RDD on real processes. The expected failure in `CutterTest` became the first case of `ListingTest`.

**Rerun.** The tester's script holds.

**Cost.** A scan of a partitioned table that the optimizer has not pruned asks the catalog for its partitions twice. An empty partition is listed for each statement.
A DataFrame is also refused if such a folder was truly empty when it was made, and has been filled since.
