# NEW3800. A compaction with `where` is refused

Status: open

Found on cbc40c61 with real Spark, on three tables and with three filters, one of them `true`.

```sql
CALL lake.system.rewrite_data_files(table => 'shop.t', where => 'id < 30');
```

It fails with "Tollgate cannot tell where the data of DummyRelation [...] is kept". Plain Spark compacts the matching files, and without `where` so does the extension. The table is unchanged.
So no single partition can be compacted, and a table with one file whose rows may not reach the driver cannot have its other partitions compacted by a filter.

**Cause, by reading.** `Compaction.filter` calls Iceberg's `SparkExpressionConverter.collectResolvedSparkExpression`. That optimizes a plan over a `DummyRelation`, which the extension refuses as an unknown source.
