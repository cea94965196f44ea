# Spark: allow what is known, and refuse the rest

## The problem

The extension checked the physical plan, and for commands it had a list of dangerous ones. Iceberg showed that both come too late.
It answers `max(salary)` from its manifests in the optimizer, so the physical plan is a constant ([W9](bugs/bug-W9-iceberg-manifests-leak.md)).
Spark 4 runs `CALL` inside the analyzer, and `DROP TABLE ... PURGE` commits before the scan that we refused ([W10](bugs/bug-W10-refused-iceberg-change.md)).
Any other library could do the same, so a longer list of dangers would not end it.

## The design

`AllowList` names the catalogs, sources and commands whose effects we have read. Each list is applied at the last point before Spark calls the library.

| list | applied | why there |
| --- | --- | --- |
| Catalogs | as Spark loads one | Procedures, metadata tables and a catalog's functions all need the catalog. |
| Sources | before the optimizer pushes anything down | After that, a source's answer looks like any constant. |
| Commands | as the physical plan is prepared | It is where `Destinations` already checks the files of the known ones. |

To support a library, add its catalog, its relation and its commands to those lists, together with the code that places them. [Iceberg](spark-iceberg.md) was the first.

## What else was tried or weighed

| option | outcome |
| --- | --- |
| Look for a catalog's name in the unresolved plan | Not built. A name can be a field, an `IDENTIFIER` clause or the current catalog, which is again a list of ways. |
| Replace the map from which `CatalogManager` gets every catalog | Built first. javac cannot extend Scala's `HashMap`, generic or raw. So the session's setting names `RefusedCatalog` instead, and catalogs that were loaded between two analyses are dropped from that map. |
| Refuse the session if it has such a catalog | Lakes set their catalogs for every application, including those that never use them. |
| Check sources in a normalization rule, which no setting can turn off | By reading, Spark also normalizes a table's plan to refresh its caches after an append to a database. That refusal would follow the change. |
| Check sources right after analysis | It would refuse to describe a database's table or to make a view of it, which read nothing. |
| Allow commands by their package | Iceberg's commands are in Spark's packages. |

An optimizer rule can be left out by `spark.sql.optimizer.excludedRules`. That setting is split at commas, so our rule's name has one.

Delta stays allowed. It reads its log by ordinary plans, but it too answers `count`, `min` and `max` from statistics. The log lies in the table's root, whose rules can be looser than
a partition's, so that optimization is switched off.

## The cost

A catalog that wraps Spark's own, such as Iceberg's `SparkSessionCatalog`, now has its Parquet tables refused too. It decides what `DROP` does, so we cannot allow part of it.
Appends to sources other than JDBC and Kafka are refused, though many would be safe: one that commits and then runs another job could be refused after its change. Kafka's is allowed by reading, and was not run.
