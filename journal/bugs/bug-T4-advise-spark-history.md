# `advise` found no table in Spark's history

Status: fixed

Spark's inputs are named `folder#position`, so no advice was given, and resizes counted as queries.

**Found by** a tester that was a model.

**Cause.** Names were matched whole, and `history` wrote each replacement as a query.

**Fix.** `TableNames` knows Spark's names, and a chain of replacements is one line.

**Test.** `TrueFiguresTest.sparksInputsAreReadsOfTheirFolders` and `HistoryImportTest`. They use a made-up history in Spark's form, and no real Spark.
