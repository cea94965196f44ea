# Which rules an Iceberg manifest is under at a relay

This is the relay's side of MA19. A model found it by reading, and a model tester showed it: a table in an open folder had its `write.data.path` in a restricted one, and a relay served its manifest, with the least and greatest name, to a forbidden site.

**Cause.** The relay went only by where the manifest lies.

**Fix.** If any folder at the site forbids the route, the relay reads each `metadata.json` beside the manifest, and applies the rules of its `location` and `write.data.path`. Older files count too, since a table keeps its data when the setting changes.
A relay may see files under other paths than their writer did, so each place also counts as it lies from the metadata's folder.

| option that lost, by argument | why |
| --- | --- |
| Parse the manifest, which names each file. | It needs Avro and its codecs in the relay, and a list of manifests names no data. It is what [NEW5081](bugs/bug-NEW5081-statistics-of-added-files.md) needs. |
| Refuse manifests unless their folder is marked as safe. | Every open table at a site with one restricted folder would stop working. |

**Cost.** Such a read lists its folder, and the first one parses each `metadata.json`.

**Tests.** `ManifestRulesTest`, and `BucketsIT.aManifestIsUnderTheRulesOfAPrefixThatItsTableWritesTo`.
