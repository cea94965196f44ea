# KV4. A restricted table's partition values reach a Spark driver at a forbidden site

Status: fixed

A reviewer that was a model found it by reading. The test showed it: a table that must stay at sin is partitioned by person, and at fra, `SHOW PARTITIONS` and `inputFiles` ran. [NEW2281](bug-NEW2281-trino-partition-values-leak.md) is the like in Trino.

**Cause.** Residency was checked for rows and for opened files. Names were taken to be harmless, and the driver listed every table.

**Fix.** [Such a table is refused](../spark-leaks.md#partition-values) before Spark lists it, in every statement that names it. The driver does not start if its own code [could list the folder](bug-KV6-udf-reads-a-restricted-folder.md).

**Limits.** A shared catalog holds the values too, and its own rights must keep a program from asking it directly. To find a partition that lies outside its table's folder, the extension itself fetches that table's partitions, and shows none.

**Test.** `PartitionValuesTest`, and `namesThatStayAbroad` in `testing/spark/run safety`.
