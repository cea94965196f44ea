# W9. Iceberg's manifests gave a restricted table's values to another site

Status: fixed

Found by a tester that was a model, on real processes. From fra, `max(salary)` of an Iceberg table that is allowed only at sin gave one person's salary.

**Cause.** Iceberg answers such an aggregate from its manifests, in the optimizer. The extension saw only the physical plan, which was a constant.

**Fix.** [An allow-list](../spark-allow-list.md). An unknown catalog is never loaded, and an unknown source is refused before anything is pushed down to it. Delta's answers from its log's statistics are switched off.
Iceberg was refused at first. [Now](../spark-iceberg.md) its aggregates come from a scan, and its manifests have a residency.

**Tests.** `IcebergTest`, `AllowListTest`, with a source that answers from its metadata, and `DeltaTest.anAggregateIsNotAnsweredFromTheLogsStatistics`.
