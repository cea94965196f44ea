# EN10. A seeded sample of a bucketed table picks other rows

Status: open

The sum of `spark.table("t").cache().sample(0.1, 3)` differs from plain Spark's on the same files. So does `TABLESAMPLE ... REPEATABLE` under a `GROUP BY` of the bucket's column.

**Found by** a tester that was a model, on real processes.

**Cause.** The extension's `Rules` turn bucketed reads off, where plain Spark has a partition for each bucket.

**Right.** Plain Spark's rows. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts EN10` shows it.
