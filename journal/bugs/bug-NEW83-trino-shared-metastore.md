# NEW83. Catalogs on one metastore gave three more ways past `allowed_sites`

Status: fixed

**Found by.** A tester that was a model, on the real gateway and Trino, with Hive and Iceberg on one metastore. [NEW69](bug-NEW69-trino-redirected-writes.md) had missed these.

**How it showed.** Renaming `hive.hr` freed the tables of `ice.hr`. `CALL ice.system.migrate` gave a restricted Hive table an open name. `SHOW CREATE TABLE`, `ADD COLUMN` and `DROP TABLE` of a redirected name ran at a forbidden site.

**Cause.** The router checked a schema, and a procedure's arguments, only in the catalog that the statement named. It looked up no redirect for statements about metadata.

**Fix.** A schema's rename is checked in every catalog. `migrate` counts as reading the table of that name in every catalog, and so does `add_files_from_table`, whose same flaw was found by reading. Statements about metadata follow redirects, but still not views, so a broken view can be dropped.

**Test.** New rows of `ResidencyTest`, and two tests of the probe in `HttpCoordinatorTest`.

**The first case again.** On the real gateway and Trino, the rename and the call are refused, and the three statements run at iad. Open tables could still be migrated, an open schema renamed, and a broken view dropped.

**Cost.** The router does not know which catalogs share a metastore. So a rule in an unrelated catalog can refuse a schema's rename, or one of those procedures. A catalog that is restricted as a whole lets the procedures write only to names within its sites. If there are any `allowed_sites`, a statement about metadata costs a probe for each table and cluster, and is refused if that fails.

**Since replaced.** [Each cluster now enforces the rules](../trino-residency.md), so the router no longer has this check.
