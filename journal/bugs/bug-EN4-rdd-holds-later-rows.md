# EN4. An RDD held rows that were inserted after it was taken

Status: fixed

A tester that was a model found it on real processes. An RDD and a lazy checkpoint of 100 rows counted 150 after an insert.

**Cause.** The whole statement, with its listing, was put off until the RDD's first job.

**Fix.** The scans list their files when the RDD is made. Only the admission waits. Delta's prepared index is of one version already, and is left alone, since Spark would remember a refusal of its query.

**Test.** `VersionsTest.anRddHasTheFilesOfTheMomentWhenItWasTaken`.
