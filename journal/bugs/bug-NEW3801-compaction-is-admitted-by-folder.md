# NEW3801. Each folder of a compaction gets the whole `maxUsd` and deadline

Status: open

Found on cbc40c61 with real Spark. [The manual](../../docs/spark.md#stages) says that a statement is admitted once, that `maxUsd` is for all its stages, and that only the first can be refused for lack of room.
The table has files at iad and sin, and the driver is at fra.

```sql
CALL lake.system.rewrite_data_files('shop.t', options => map('rewrite-all', 'true'));
```

| with | outcome |
| --- | --- |
| `maxUsd` 0.00000935, and 600,000 rows whose delete files are at fra | It succeeds, and is billed 0.00001199. Each folder's query has `max_usd` 0.00000935. A limit of 0.00001185 was passed too. |
| `finishWithinSeconds` 8, both sites full, and one freed after 5 s and the other after 10.5 s | It commits after 11.6 s, with no floor. Each folder's query has 7.98 s. An `UPDATE` is stopped after 8.4 s. |
| `maxWaitSeconds` 2, and the second folder's site full | The first folder is rewritten and billed, and then the call is refused as `no_capacity`. |

**Cause.** `Compaction.rewrite` runs a command for each folder, and each makes a `Statement` with an `Admission` of its own. Their queries' IDs have different UUIDs. So the bill can reach `maxUsd` times the number of folders.
