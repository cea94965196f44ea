# IB1. `UPDATE` with `uuid()` repeats values across an Iceberg table's sites

Status: fixed

A model tester found it. 2,000 rows at two sites got 1,000 tokens, with no error. `rand()` and `monotonically_increasing_id()` repeated too.

**Cause.** The write runs one copy of its query for each folder. The copies share their seeds, and each numbered its partitions from 0.

**Fix.** `RenumberedExec` goes under each random step that reads the changed rows. Of n copies, the k-th uses only the partition numbers k, k + n, k + 2n and so on.

**Lost,** by argument.

- A new seed for each copy does nothing for `monotonically_increasing_id()`, or a UDF that uses its partition's number.
- An offset for each copy needs the number of partitions, which is not known until the scan is placed.
- Plain Spark's own numbers cannot be kept. One of its partitions can mix two sites' files, so a row's place in it depends on rows at the other site.

**Cost.** Such a statement has n times the partitions, most of them empty. They share tasks.

**Test.** `SpreadWriteTest.aRandomValueIsNotRepeatedInAnotherFolder`.
