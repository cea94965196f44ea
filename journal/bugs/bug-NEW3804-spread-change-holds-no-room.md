# NEW3804. A change to a spread Iceberg table holds no room for its later folders

Status: open

Found on cbc40c61 with real Spark. [The manual](../../docs/spark.md#stages) says that each stage replaces the one before, and holds room at each site that the later ones need.
`t` is merge-on-read, with files at iad and sin. Another tenant holds all the cores of one of them.

```sql
SET spark.tollgate.maxWaitSeconds = 2;
UPDATE t SET k = k + 1;
```

If that is the first folder's site, the statement is refused after 2 s. If it is the second's, the statement is admitted with cores at the first alone, runs there, and then queues with no limit. It was cancelled after 7 s.
With `finishWithinSeconds` 8, it is billed for the first folder and then stopped. The order of the folders changes from one commit to the next. On an idle estate too, no folder's query has `replaces`.

**Cause.** `IcebergWrite.run` calls `Statement.run` for each folder. That uses `Sequel.OTHER_JOBS`, which keeps no room for the other folders' sites and releases what it held.
