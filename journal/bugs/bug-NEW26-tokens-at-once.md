# token commands that ran side by side lost each other's changes

Status: fixed

Found by a tester that was a model. A revoked token came back, though every command exited with 0.

**Cause.** Each read the file, and wrote it whole.

**Fix.** They take a lock on a file beside it.

**Test.** `TokensTest.changesAtTheSameTimeAreAllKept`. Its case was run again on real processes, and holds.
