# NEW3220. With Hive's catalog, Spark skips every check that comes before resolution

Status: fixed

A tester that was a model found it on a real Thrift server, which uses Hive's catalog. A path that the unit tests saw refused was opened there.

**Cause.** Spark 4.0.1's `HiveSessionStateBuilder` leaves an extension's hint rules out of its analyzer. The extension uses those to refuse a restricted file's schema, a Delta log, a stream and an unknown catalog, and to put its own catalog before Iceberg's.
Every other test uses the catalog in memory, so none saw that they did not run.

**Fix.** `HiveAnalyzer` puts the rules back before a session's first analysis. It loads the class that starts each analysis with one call added, as [for saved models](../spark-refusals.md#saved-models). If that class is already loaded, the session is refused.

| option | why it lost |
| --- | --- |
| Refuse Hive's catalog | It is the usual way to share tables. |
| Mend the analyzer from a parser or a later rule | A DataFrame passes no parser, and its first analysis would go unchecked. |
| Change Hive's own analyzer class | `enableHiveSupport` comes before any extension, and links the class that makes it. |

**Test.** `testing/spark/run thrift` expects the refusal of a path. CI has no Hive, and does not run it. Delta and Iceberg were not tried with Hive's catalog.
