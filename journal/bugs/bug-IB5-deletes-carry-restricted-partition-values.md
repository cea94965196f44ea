# IB5. A merge-on-read `DELETE` sends restricted partition values abroad

Status: fixed

A model tester found it. After a second `DELETE`, a heap dump of sin's executor had the paths and partition values of files that may not leave fra.

**Cause.** Iceberg gives each writer a broadcast of the earlier deletes of the whole scan, and every folder's step got that.

**Fix.** `NewFiles.aim` replaces it with the entries of that folder's own files. `UPDATE` and `MERGE` take the same path.

**Cost.** One more small broadcast for each folder.

**Test.** `SpreadWriteTest.aWriterOfDeletesLearnsOnlyOfItsOwnFoldersEarlierOnes`.
