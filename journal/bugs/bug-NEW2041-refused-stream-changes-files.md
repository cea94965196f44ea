# NEW2041. A refused stream hid a table's rows, or deleted source files

Status: fixed

A tester that was a model found it on real processes. A stream into a table at another site was refused, and the table then counted 0 rows. With `cleanSource=delete`, a refused stream had deleted a file of a folder with two copies.

**Cause.** Only the first batch's plan was refused. The sink had made `_spark_metadata` by then, and the source had cleaned up.

**Fix.** A streaming plan is refused before it is resolved, so `readStream` gives no DataFrame.

**Test.** `RefusedChangesTest.aStreamIsRefusedBeforeItMakesItsSink`.
