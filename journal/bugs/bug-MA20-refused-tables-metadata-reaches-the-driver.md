# MA20. A restricted table's partition values still reach a forbidden driver

Status: open

A model found it by reading. It is the rest of [KV4](bug-KV4-partition-values-reach-the-driver.md). No statement shows the values, but they are in the memory of a process at a forbidden site.

**Cause.** The driver learns where a table's rows are from the same records that hold the values.

**What is fixed.** A table that is refused for its own folder has no partition fetched. A JDBC catalog does not open a `metadata.json` in a forbidden folder. No manifest is opened if the table's data path is forbidden.
The tests are `PartitionValuesTest.aTableThatIsRefusedForItsOwnFolderHasNoPartitionFetched` and `IcebergTest.aRefusedTablesMetadataIsNotOpened`.

**What is left.**

| case | why the driver cannot avoid it |
| --- | --- |
| A table in an open folder has a partition in a forbidden one. | Spark's catalog gives a partition's location only with its values, and the location usually spells them. |
| An Iceberg table's metadata is in an open folder, and its data in a forbidden one. | Only `metadata.json` names the data path, and it has each snapshot's summary. Only the manifests show the files of an earlier data path. |
| A REST catalog | Its one answer has both the location and the metadata. |

**Left to try.** Have a task at the metadata's own site, or the catalog's, say which folders a table touches. That needs a lease while Spark analyzes the statement.

**Test.** `PartitionValuesTest.norHasOneThatIsRefusedForAPartitionOutsideItsFolder`, which is expected to fail.
