# NEW2061. A catalog entry that could match no Trino table restricted nothing, in silence

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** `hive.hr`, with no `.*`, and `hive.sales."cards-2026"` were kept to iad. Both were read at fra, and the router logged that fra enforced the rules.

**Cause.** Only the first part of a restricted entry's name was checked.

**Fix.** `trino-rules` and the router refuse a restricted entry unless it has three parts or is a prefix of them, with no quotes, wildcards, shard or stray spaces.

**Test.** `ResidencyTest.aRestrictedEntryThatCouldMatchNoTableIsRefused`.

**Cost.** A table whose real name holds a dot or a quote can be restricted only by a prefix. A misspelt name still looks like that of a table that does not exist yet.
