# A Spark write ignored repartition

Status: fixed

It was a stated limit of 00a83f6, which a review by a model counted as a bug. `repartition(n).write` made one file for each core.

**Cause.** The only way to keep a write within its cores was to join its partitions.

**Fix.** The scheduler now [limits a job's tasks](bug-J10-rdd-jobs-have-no-lease.md), so a write keeps Spark's partitions if its query sorts, repartitions or
coalesces, or reads a cache or an RDD. Any other write still joins them. Adaptive execution is off, so it would otherwise make 200 files after each shuffle.

**Test.** `Layouts`, in `testing/spark/run leases`.

**Rerun.** It has no script. That trial follows its steps on real processes, and passes.

**Cost.** A sorted write makes a file for each of `spark.sql.shuffle.partitions`, where adaptive execution would make fewer.
