# KN51. A refused JDBC append could leave an empty table

Status: fixed

A reviewer that was a model found it by reading. It is the rest of [NEW522](bug-NEW522-refused-append-creates-a-table.md).

**Cause.** The extension and Spark each asked whether the table was there, and Spark created one that was dropped between the two questions.

**Fix.** `JdbcAppend` stands in for Spark's source. It asks once, and creates nothing.

**Test.** `RefusedChangesTest.aDatabasesTableThatIsDroppedJustAfterItWasSeenIsNotMadeAgain`.
