# NEW5081. A relay serves statistics of restricted files that a table only refers to

Status: open

Found by a model, while it fixed [the relay's side of MA19](../relay-manifests.md). A relay knows a table's data by its folder, and by the paths in Iceberg's `metadata.json`. It misses files that only a manifest or a log names:
after Iceberg's `add_files`, after Delta's shallow clone, and once every `metadata.json` with an earlier `write.data.path` has been deleted. It also serves `metadata.json` itself, which holds partition values if `write.summary.partition-limit` is set.

**Left to try.** Parse the manifest or the log, and check each path in it. That needs Avro and Parquet in the relay.

**Test.** `ManifestRulesTest.aLogIsUnderTheRulesOfEachFileThatItNames`.
