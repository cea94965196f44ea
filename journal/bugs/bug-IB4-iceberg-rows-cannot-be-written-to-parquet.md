# IB4. Iceberg rows cannot be written to Parquet or CSV

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** It breaks "Apart from the limits, a statement gives plain Spark's result", with spark.md's table of what is supported, which allows these sources and these writes (P1, P4).

- **Steps:** with nothing restricted, and the target at the driver's site: `INSERT INTO parquet_table SELECT * FROM lake.db.orders`, `CREATE TABLE ... USING parquet AS`, `INSERT OVERWRITE DIRECTORY`, or `df.write.csv` of its count.
- **Got:** each is refused: "Tollgate cannot tell where the data of BatchScan lake.db.orders is kept". A write to Delta works.
- **Repeats:** 5 of 5 writes (by hand, and by `export_refused.py`). From a Parquet source, it passes. `SET VAR (x) = (SELECT ...)` of an Iceberg table gets the same refusal.
- **Cause:** `PlanRule.apply` returns `command(plan)` before it calls `IcebergScan.putIn`, so `FileWrite.guarded` places a plan that still has its `BatchScanExec`.
- **Cure:** call `putIn` on the children of every command but an Iceberg write.
