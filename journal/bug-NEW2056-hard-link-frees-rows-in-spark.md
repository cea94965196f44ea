# NEW2056. A hard link in an open folder frees restricted rows in Spark

Status: open

A tester that was a model found it on real processes. It is the rest of [KN5](bug-KN5-hard-link-gives-out-a-file.md).

**Cause.** Only the relay looks for a file's other names, and a scan at the file's own site passes no relay.

**Right.** The scan is refused. No fix was tried.

**Expected failure.** `ResidencyTest.aHardLinkInAnOpenFolderFreesNoRows`.
