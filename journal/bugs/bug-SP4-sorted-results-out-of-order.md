# Spark's sorted results came out of order

Status: fixed

A tester that was a model found it on 00a83f6. After `orderBy("id").coalesce(3)`, 55 of the first 100 rows were not the least. A write of `ORDER BY grade DESC,
id` that did not select `id` misplaced 1,000 of 10,000 lines.

**Cause.** There were two. Spark's coalescer groups partitions by their preferred hosts, which the extension had set, and no longer joined neighbours. And a
write joined its partitions and sorted them again, by only those keys that were still selected, with a sort that is not stable.

**Fix.** A coalesce joins neighbours itself. A write whose query sorts keeps Spark's partitions, and is not sorted again: see
[J30](bug-J30-write-ignores-repartition.md).

**Test.** `Layouts`, in `testing/spark/run leases`.

**Rerun.** `spark_answers.py sorted_coalesce sorted_again` holds.
