# EN6. A dynamic overwrite of a Delta table was refused for a table that it only read

Status: fixed

A tester that was a model found it on real processes.

**Cause.** Every table in the command was taken for a target, its query's too.

**Fix.** Of a command that writes a query's rows, only the target counts.

`SHALLOW CLONE` is [NEW2262](bug-NEW2262-shallow-clone-refused.md).

**Test.** `DeltaTest.aDynamicOverwriteIsCheckedForItsTargetAndNotForWhatItReads`.
