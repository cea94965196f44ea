# W12. A second name for a table's files took it outside its `allowed_sites`

Status: fixed

**Found by.** A reviewer that was a model, by reading the manual, which left this to the operator.

**How it showed.** On the real gateway and Trino 476, with `hive.hr.*` and `ice.hr.*` kept to iad: `CREATE TABLE hive.open.a ... WITH (external_location = ...)` and `CALL ice.system.register_table('open', ...)`
both ran, and a select from each new name returned the restricted row at fra. `register_partition` was stopped only by the file metastore's own limit on locations.

**Cause.** The rules were about names, and the router knew no way to make one but a rename.

**Fix.** [Each cluster enforces the rules](../trino-residency.md), and allows only the properties, procedures and functions that are known to name no files. A rule holds in every catalog of a metastore, and an unlisted catalog is denied.

**Test.** `AccessChecksTest`. On real servers, `TrinoResidencyTrial.noStatementGivesRestrictedFilesOrRowsAnOpenName` and `aSecondNameIsDeniedThroughTheGatewayToo`, which has the two statements above.

**What remains.** A second name that was made earlier, or by another engine, is not found. [The manual](../../docs/trino-residency.md#what-is-assumed) states that.
