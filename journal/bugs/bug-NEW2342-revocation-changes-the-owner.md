# NEW2342. `token --revoke` could leave the token valid

Status: fixed

Found by a tester that was a model, on real processes. Root, with a umask of 027, revoked a token in a node's own file. The nodes could no longer read that file, and went on with the old one.

**Cause.** The new file had the command's owner and mode.

**Fix.** It is written as a `DraftFile`, which keeps both. By a reading, root's `replica override` had the same fault, so its order is now readable whatever the umask (`DataFolderTest`).

**Test.** `TokensTest.aRevocationKeepsWhoMayReadTheFile`. The first case was run again, and holds.

**Cost.** `token` now refuses a file that its user may not write.
