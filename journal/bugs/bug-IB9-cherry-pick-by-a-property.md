# IB9. `ALTER TABLE` cherry-picks restricted values into manifests abroad

Status: fixed

A model tester found it. A table that was allowed only at fra was replaced by one at sin. Setting `cherry-pick-snapshot-id` then wrote a manifest at sin with the old rows' least and greatest values.

**Cause.** Iceberg takes that property, and `current-snapshot-id`, for a command, and `alterTable` checked only the table's branches. The `REPLACE` had already taken the old snapshots' summaries to sin.

**Fix.** Both properties are checked as their procedures are, against the files of every snapshot. So is a `REPLACE` that moves the metadata.

**Cost.** Those statements read the manifests of all the table's snapshots, if any folder is restricted.

**Tests.** `IcebergTest.aPropertyBringsNoRestrictedSnapshotBackIntoLooserMetadata`, and the rows for `REPLACE` in `aRefusedStatementChangesNoFileAndNoTable`.
