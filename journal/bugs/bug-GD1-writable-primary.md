# GD1. Spark starts though it can write a folder's primary copy

Status: fixed

A tester that was a model mounted `path` read-only and `primary` as usual. The driver started, and a call to Hadoop's `FileSystem` deleted a file of the primary.

**Cause.** `ReadOnlyCopies` tested only `path`.

**Fix.** It tests both. A host that does not have the primary passes.

**Test.** `ReadOnlyCopiesTest.aWritablePrimaryIsRefusedBesideAReadOnlyCopy`.
