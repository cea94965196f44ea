# NEW2052. With commit algorithm 2, an append that lost its lease left some rows

Status: fixed

A tester that was a model found it on real processes. An `INSERT` of 10,000 rows failed, and left 160.

**Cause.** With that setting each task moves its own files into the table, and the job's abort leaves them.

**Fix.** Sessions use version 1, and a write whose own options name another is refused.

**Cost.** The driver moves all files at the end, which is slower on an object store.

**Test.** `RefusedChangesTest.noTaskPutsItsFilesInATableBeforeTheWriteIsWhole`.
