# Spark left out a shard that the driver could not see

Status: fixed

A tester that was a model found it on 00a83f6. `count(*)` was 10,000 of 30,000 when a shard's folder existed only at its own site.

**Cause.** The driver lists the files, and Spark takes a folder that it cannot see for an empty one. Past 32 folders, it also had executors list them, which may
lack other mounts.

**Fix.** A query is refused if the driver sees no file in one of its table's folders that is kept elsewhere. Empty subfolders do not count, since ADD PARTITION
makes them. The driver does all listings itself: see [the entry on unplanned reads](../spark-unplanned-reads.md).

**Test.** `CutterTest`, and `Refusals.unseenFolder` and `UnplannedReads.listings` in `testing/spark/run safety`.

**Rerun.** `spark_unseen_shard.py` holds.

**Cost.** A table of very many folders is listed by 32 threads, and not by the cluster. We did not time it.
