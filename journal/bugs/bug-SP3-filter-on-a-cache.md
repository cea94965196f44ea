# A filter on a cached table lost rows

Status: fixed

A tester that was a model found it on 00a83f6. `WHERE k <=> (SELECT a NULL)`, and `WHERE d = (SELECT max(d) ...)` where that is NaN, gave 0 rows of 1,000.

**Cause.** The extension puts a subquery's value into the plan as a constant. A cache's scan skips batches by comparing constants with their least and greatest
values, which leave NULL and NaN out. Spark's optimizer never gives it such a constant.

**Fix.** Predicates with a subquery are taken out of a cache's scan, which in plain Spark ignores them too. The filter above the scan still has them. We read
the other step that treats constants apart, the scan of files: Spark itself gives it a subquery's value as a constant.

**Test.** `SameResults.subqueriesOverACache`, in `testing/spark/run safety`.

**Rerun.** `spark_answers.py null_subquery` holds.

The check of the NULL first passed with the fix taken out: its subquery had another type than the column, and a cast hid the constant.
