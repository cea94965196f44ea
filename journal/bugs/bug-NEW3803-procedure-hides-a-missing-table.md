# NEW3803. An Iceberg procedure on a missing table gives an error with no words

Status: open

Found on cbc40c61 with real Spark.

```sql
CALL lake.system.expire_snapshots('shop.nope');
```

The error is `java.lang.reflect.UndeclaredThrowableException`, with no message. `rewrite_data_files` and `rollback_to_snapshot` give the same.
Plain Spark says "Couldn't load table 'shop.nope' in catalog 'lake'", and so does `ancestors_of`, which the extension does not wrap.

**Cause, by reading.** `ProcedureCall` loads the table in `Failable.get`, which wraps the checked `NoSuchTableException`.
