# HO2. A write from a sharded Trino table to itself took restricted rows into an open shard

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** `INSERT INTO clicks SELECT visitor, 'us' FROM clicks WHERE region = 'eu'` put a row of the shard that is kept to fra into the open one.

**Cause.** The check of a flow was skipped when source and target had one name, since every target also counts as a source.

**Fix.** The guard tells the checks that read or store rows from those that only name a table. A table whose shards differ may not be both scanned and filled, nor updated, nor reached by a pass-through routine.
Only an administrator may `optimize` it, since that can merge files after a change of partitioning.

**Test.** The rows for `hive.web.clicks` in `AccessChecksTest`.

**Cost.** The plugin does not know which column picks the shard, so a harmless `UPDATE` of such a table is denied too. So is `ANALYZE`, which Trino checks as a select and an insert.
