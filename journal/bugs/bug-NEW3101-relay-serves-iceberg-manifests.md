# NEW3101. A relay served Iceberg's manifests, and a bucket's Delta log, with a restricted partition's values

Status: fixed

Found by a model, by reading. It is the rest of [NEW2260](bug-NEW2260-relay-serves-a-delta-log.md).

**Cause.** That rule knew only `_delta_log`, and only on disks.

**Fix.** `TableStatistics` says which files hold a table's values, for disks and buckets alike. Iceberg's are known by their folder, `metadata`, and their names. Refusing all of any folder of that name would have stopped ordinary files.

Data outside the table's folder was [covered later](../relay-manifests.md).

**Tests.** `ExposedFoldersTest`, in the rows for `metadata`, and `BucketsIT.aTablesStatisticsAreUnderTheRulesOfEveryPrefixInsideIt`.
