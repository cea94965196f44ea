# GR8. A DELETE on an Iceberg table at several sites moves its rows, or is refused

Status: fixed

A merge-on-read table had delete files at one site, and its `write.data.path` then moved to another. A `DELETE` was refused. Found by a tester that was a model.

**Cause.** A write made all its files at the table's present data path, wherever the rows that it changed were kept.

**Fix.** A `DELETE` or `UPDATE` runs once for each folder that it changes, and [writes beside the old files](../spark-iceberg.md#upkeep-and-spread-tables). A `MERGE` that could move rows is refused.

**Test.** `IcebergUpkeep`, in `testing/spark/run iceberg-short`, and two of `IcebergTest`'s refusals.
