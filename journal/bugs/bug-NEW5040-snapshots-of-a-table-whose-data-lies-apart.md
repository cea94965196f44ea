# NEW5040. Spark shows the summaries of an Iceberg table whose restricted data lies outside its folder

Status: fixed

It is Spark's side of MA19, which a model found by reading, and a model tester showed. At a forbidden site, `TABLE.snapshots` gave the count of rows and `partitions.clinic=ONCOLOGY`.

**Cause.** Before a metadata table was read, only the place of the metadata was checked.

**Fix.** `snapshots` is checked against the files of every snapshot, and so is `DESCRIBE EXTENDED`, which shows a count of rows. A table whose data path is forbidden is refused before any manifest is opened.

**Cost.** Where a folder is forbidden to the driver, those two statements read the manifests of all the table's snapshots.

**Tests.** The rows for `apart` in `IcebergTest.aRefusedStatementChangesNoFileAndNoTable`.
