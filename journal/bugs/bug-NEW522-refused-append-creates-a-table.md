# NEW522. A refused JDBC append created its table

Status: fixed

A tester that was a model found it. Spark's JDBC source creates a missing table before it starts the job that Tollgate admits, so a refusal left an empty table.

**Fix.** The extension asks the database, as Spark would, and refuses an append to a table that is not there. Spark still creates one that is dropped between the two questions.

**Test.** `DestinationsTest.anAppendDoesNotCreateADatabasesTable`.
