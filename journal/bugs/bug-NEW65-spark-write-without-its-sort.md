# NEW65. A valid partitioned or bucketed write failed, and an overwrite left its table empty

Status: fixed

Found by a tester that was a model, on real processes.

`INSERT OVERWRITE t SELECT id, id % 2 FROM range(0, 12, 1, 12)` into a partitioned table deleted the old rows, and then failed with `FileAlreadyExistsException`.

**Cause.** Spark drops a write's sort when each partition has at most one row. `FileWrite` joins partitions, and sorted them again only by the order that the plan still had.
A task then met a partition or bucket twice. The test also showed a silent form: a `SORTED BY` bucket's file was written unsorted.

**Fix.** If the plan's order is not what the write requires, `FileWrite` sorts by the required order first. With `plannedWrite` off, Spark's command adds that sort itself.

**Elsewhere.** By reading, the other steps that join partitions are shuffles, limits, top rows and `coalesce`. None of them promises an order within a partition that it takes from its input.

**Cost.** A write whose partition values are all constants now sorts by them, where Spark had dropped that sort. This was not measured.

**Test.** `FileWriteTest`, whose five cases failed without the fix.

**Rerun.** The tester's script holds. Static, constant, empty and bucketed partitions, and `plannedWrite` off, gave plain Spark's rows on real processes.
