# KN21. If a table could not be set aside, saveAsTable dropped it all the same

Status: fixed

A reviewer that was a model found it by reading. It is the rest of [NEW207](bug-NEW207-refused-overwrite-drops-a-view.md).

**Cause.** The move ran in a catalog's listener, whose fault Spark only logs.

**Fix.** The session's way to the catalog is wrapped, so a failed move refuses the drop. Files that a failed move has taken are moved back, and so is the folder if the drop fails.

**Test.** `RefusedChangesTest.aTableWhoseMoveAsideFailsIsNotDropped`.
