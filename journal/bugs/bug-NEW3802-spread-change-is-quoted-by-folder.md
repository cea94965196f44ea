# NEW3802. A change to a spread Iceberg table is not quoted whole

Status: open

Found on cbc40c61 with real Spark. [The manual](../../docs/spark.md#stages) says that the whole bill is quoted before the first stage, so that `maxUsd` refuses a statement before it begins.
`t` is merge-on-read, with 20,000 rows at each of iad and sin. `src` has 20,000 at fra, the driver's site. Each `v` is a SHA-256 in hex.

```sql
UPDATE t SET id = id WHERE v IN (SELECT v FROM src);
```

With no limit, it costs $0.0000152 at iad and $0.0000532 at sin.

| with | outcome |
| --- | --- |
| `maxUsd` 0.0000479 | iad's part runs and is billed. Then: "did not admit the rest of the query ... Raise it to 0.0000533." |
| `maxUsd` 0.0000533, as advised | The same bill and the same advice, which leaves out what is spent. |
| A tenant's `max_daily_usd` of 0.00006 | iad's part is billed, and the statement waits. It was cancelled after 12 s. |

The table is unchanged, and no limit is passed. The estimates were right.

**Cause.** `IcebergWrite.run` calls `Statement.run` for each folder, and `QueryRun.checkPlan` quotes only that call's fragments.
