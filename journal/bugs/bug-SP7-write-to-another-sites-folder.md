# Spark wrote to a folder that is kept at another site

Status: fixed

A tester that was a model found it on 00a83f6. An INSERT reached sin's folder through a partition's LOCATION, and through a table that had a folder of fra
inside it.

**Cause.** The check ignored the catalog's partitions, and dropped a table's own folder if another lay inside it.

**Fix.** A write checks the folder around its table, each folder inside it, and each of the catalog's partitions that it could reach.

**Test.** `DestinationsTest` and `FoldersTest`.

**Rerun.** `spark_answers.py partition_location` holds.
