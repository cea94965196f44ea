# EN5. A copy that lacked a deletion vector lost a whole file's rows

Status: fixed

A tester that was a model found it on real processes. With `ignoreMissingFiles`, a count at a site whose copy lagged gave 500 for 999.

**Cause.** Only data files were compared with the driver's. Spark took the missing vector for a missing data file. `ignoreCorruptFiles` did the same for a damaged one.

**Fix.** A scan finds each file's vector, and a task compares it by its digest, as it does the data file.

**Test.** `DeletionVectorsTest.aCopyWhoseVectorIsDamagedOrMissingFailsTheScan`.
