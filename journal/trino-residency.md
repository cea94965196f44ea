# Residency in Trino

## The problem

The router kept tables within their `allowed_sites` by reading each statement and probing the clusters for a list of dangers. The list grew by one with each tester:
a false target ([NEW47](bugs/bug-NEW47-trino-false-target.md)), a view of a function ([NEW48](bugs/bug-NEW48-trino-view-of-function.md)), redirects ([NEW69](bugs/bug-NEW69-trino-redirected-writes.md)),
filters and masks ([NEW82](bugs/bug-NEW82-trino-row-filters-and-masks.md)), shared metastores ([NEW83](bugs/bug-NEW83-trino-shared-metastore.md)), and the masks of older versions ([NEW125](bugs/bug-NEW125-trino-masks-of-older-versions.md)).
[NEW190](bugs/bug-NEW190-trino-rules-that-no-probe-shows.md) could not be fixed that way at all, since the router never has the analyst's credentials. [W12](bugs/bug-W12-trino-second-names.md) had been left to the operator.
The probes also made the router's password worth as much as every analyst's.

The router was inferring what Trino would read. Trino knows, and tells its access controls.

## Who enforces

| option | outcome |
| --- | --- |
| More probes | They cannot see a rule that depends on a sign-in token. |
| Generated rules for Trino's `file` access control | The first plan, since it needs no plugin. Its rules match names only. They cannot tell `CREATE TABLE` with a location from one without, or relate a statement's target to its sources. They would have had to forbid all writes at any cluster that may read a restricted table. Not built. |
| Trino's OPA plugin, with the router or a real OPA as its server | Every check would be a call to one more process, whose outage stops the cluster. Not built. |
| A plugin of our own, with a generated file of rules | Chosen. It sees properties, and each check carries the query's ID. |

Trino 476's SPI is compiled for a newer Java than the product's 17, and its interface changes with most releases. The plugin compiles against 435, the last for Java 17, and implements the interface
with a proxy that takes checks by name. An ordinary class would also deny new checks, but then could not have allowed the seven methods that 476 has and 435 lacks.

## What Trino's source showed

- `Analyzer` checks every table that the analysis met, in views, filters and masks too, before anything is planned. `UPDATE`, `DELETE` and `MERGE` analyze their target with checks turned off, but not their subqueries.
- Targets and sources are checked in no fixed order, so the guard remembers both for each query. All checks get the session's own `QueryId` object, so a weak map frees the guard. A timeout or a size limit could have forgotten a source.
- `CREATE TABLE ... LIKE t INCLUDING PROPERTIES` copies a location that the check for `CREATE TABLE` is not shown. Its only sign is a check for `SHOW CREATE TABLE`, which we count as a write to `t`.
- An access control sees no procedure's arguments. So `register_table` is denied outright, even for open files.
- A redirected name is checked only as its target. That is one reason why a rule holds in every catalog of a metastore. Which catalogs share one cannot be asked, so the operator states it, and an unlisted catalog is denied.
- A view or mask calls a function as its owner. An exemption for administrators would pass to every reader of their views, so functions have none.
- With `access-control.config-files`, Trino's default access control is gone, and with it the ban on impersonation. The manual says to list it.

We first meant to allow a rename from an open name to a restricted one. But an open external table may have a second open name, and restricted rows written after the rename would show under that. Renames now need equal rules.

## Checking that the rules are in force

| option | outcome |
| --- | --- |
| Read a restricted table, and expect a denial | It proves one rule of many, and the table must exist. Not built. |
| A catalog whose session property the router adds to each statement | It would bind the check to the statement, but needs a connector and a catalog at each cluster, and the gateway replaces a client's own session header. Not built. |
| A session property whose denial names the site and a digest of the rules | Chosen. It fails before it queues, and needs no worker and no right. |

The router asks before admission and again after any wait, and shares an answer for a second. Open tables are left out of the rules, so that a growing catalog does not stop the clusters.

## What it costs

- A statement whose filter or mask reads a restricted table used to be routed to an allowed cluster. It may now be denied at another, until the catalog says where it belongs.
- One probe for each table remains, as the router's own user, so that views are still routed well. If it fails, the statement goes ahead and the cluster decides.
- Locations, `register_table` and pass-through functions need an administrator or an entry in the router's file.
- A change of `allowed_sites` stops each cluster until it has the new file.

## Why each thing is denied

| denied | why, and what to do |
| --- | --- |
| Reading, changing or describing a table outside its allowed sites | Listings such as `information_schema` still show its name and columns. |
| Using a table that `own_storage` lacks at a site where some other table is not allowed, or taking its rows there | It could be a [second name](../docs/trino-residency.md#second-names) for that table's files. |
| Writing to a table that is allowed at a site where one of the statement's sources is not | Write to a name whose `allowed_sites` are within those of every source. This covers `INSERT`, `UPDATE`, `DELETE`, `MERGE`, `CREATE TABLE AS` and materialized views. |
| Moving rows within a table whose shards differ in `allowed_sites`: `UPDATE`, and an `INSERT`, `MERGE` or `ANALYZE` that also reads it | A row could land in another shard. `DELETE`, and `INSERT` from other tables, are allowed. Only administrators may `optimize` it. |
| Reading a restricted table beside a table, view or shard that is allowed at other sites, with dynamic filtering or a like pushdown on | Trino would send join keys or partition values to where the other is stored. See [below](../docs/trino-residency.md#dynamic-filtering). |
| `DROP SCHEMA`, unless the cluster's site is allowed by every entry for that schema | Trino does not check the tables that `CASCADE` drops. |
| `CALL rollback_to_snapshot`, unless the site is allowed by every table of the metastore | It does not check its table. Use `ALTER TABLE ... EXECUTE rollback_to_snapshot`. |
| The session property `spatial_partitioning_table_name` | Trino reads that table with no check. |
| Renaming a table, view or schema, or `LIKE ... INCLUDING PROPERTIES`, between names with different `allowed_sites` | Copy the rows instead. A schema whose tables differ cannot be renamed. |
| A table or schema property that is not known to be safe, such as `external_location`, `location`, `data_location`, `extra_properties` and partition projection | It could give a restricted table's files a second name. Formats, partitioning, bucketing and sorting are allowed. Ask an administrator, or add it to `safe_properties`. |
| A procedure that is not known to be safe, such as `register_table`, `register_partition`, `migrate` and `add_files` | Likewise. Upkeep such as `optimize`, `expire_snapshots`, `vacuum` and `sync_partition_metadata` is allowed. |
| A connector's or stored function other than `table_changes` and `bucket`, such as `postgresql.system.query` | Trino cannot see what it reads. Add it to `safe_routines` or `pass_through_routines`. |
| Any table of a catalog that `metastores` lacks, and `CREATE CATALOG` | The catalog could reach restricted tables. Add it to `metastores`. |
| A schema or table name with characters other than `a-z`, `0-9`, `_` and `-`, in a metastore whose tables differ in `allowed_sites` | Some databases take `"pay "` or `"páy"` for `pay`. Give the table an entry of its own in the catalog, or an unusual schema its prefix. |
| Anything that a later Trino checks and the plugin does not know | The denial names the check. |

Sizes, copies and `sites` are not part of the rules. Neither is a table without `allowed_sites`, unless it is an exception to a restricted prefix or has an unusual name.
