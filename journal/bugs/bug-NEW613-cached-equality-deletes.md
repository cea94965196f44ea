# NEW613. Equality deletes on two columns removed the wrong rows

Status: fixed

A tester that was a model deleted the key (1, 2), as Flink does. After one `SELECT`, another missed the row (2, 1) and had (1, 2) back. An `UPDATE` then committed that.

**Cause.** Iceberg 1.10.1 caches a delete file on the executor, seemingly in the column order of the first scan. Plain Spark has the same fault with its default settings.

**Fix.** A split with equality deletes never uses that cache, so it reads its delete files itself. `IcebergTest` has the case.
