# NEW2363. A stray file hid a table's linked partitions

Status: fixed

A tester that was a model read it in the code, and a developer that was a model showed it with a test. A write then passed the check of where a linked partition leads.

**Cause.** `PartitionLinks` took the first folder with only files for a sign that its whole level had no partitions.

**Fix.** It looks in every partition's folder.

**Cost.** Each write to a local table lists the names of all its files.

**Test.** `ResidencyTest.aStrayFileHidesNoLinkedPartition`.
