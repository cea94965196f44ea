# GD3. Spark returns a restricted Iceberg table's manifests as plain files

Status: fixed

A model tester found it. At a forbidden site, `binaryFile` returned a manifest with the table's least and greatest name.

**Cause.** The rule for plain files knew only Delta's log. [NEW3101](bug-NEW3101-relay-serves-iceberg-manifests.md) taught Iceberg's files to the relay alone, and a scan at the file's own site passes no relay.

**Fix.** `TableMetadataFiles` knows both, for scans, RDDs, `addFile` and `addArtifact`. A file with one of Iceberg's own names has the rules of every restricted folder, since its table's data can lie anywhere, and only opening it would tell.
Any other Avro or Puffin file in a directory called `metadata` has the rules of the folders beside that, as at a relay.

**Cost.** Where any folder is restricted, an open table's manifests cannot be read as plain files either.

**Tests.** `IcebergTest.metadataThatMayDescribeRestrictedRowsIsNotReadAsPlainFiles`, and the test after it.
