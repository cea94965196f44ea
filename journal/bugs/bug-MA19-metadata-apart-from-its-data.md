# MA19. Residency misses Iceberg metadata that lies apart from its data

Status: fixed

A model found it by reading, and a model tester showed it. At a forbidden site, `TABLE.snapshots` gave the count of rows and `partitions.clinic=ONCOLOGY`.
A relay served the table's manifests too. [That side has its own entry](../relay-manifests.md), and this one is Spark's.

**Cause.** Before a metadata table was read, only the place of the metadata was checked.

**Fix.** `snapshots` is checked against the files of every snapshot, and so is `DESCRIBE EXTENDED`, which shows a count of rows. A table whose data path is forbidden is refused before any manifest is opened.

**Cost.** Where a folder is forbidden to the driver, those two statements read the manifests of all the table's snapshots.

**Tests.** The rows for `apart` in `IcebergTest.aRefusedStatementChangesNoFileAndNoTable`.
