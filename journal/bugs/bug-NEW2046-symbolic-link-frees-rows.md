# NEW2046. A symbolic link in an open folder freed restricted rows in Spark

Status: fixed

A tester that was a model found it on real processes. A scan of the link brought the rows to a forbidden site.

**Cause.** Paths were compared as text, and a local scan passes no relay.

**Fix.** The driver also follows links, for scans, RDDs, writes and commands. It sees the links that its own mounts show.

**Cost.** Where any folder is restricted, the driver resolves the path of each local file that it scans.

**Tests.** `ResidencyTest.aSymbolicLinkInAnOpenFolderFreesNoRows` and `oneOfSeveralCopiesIsNotWrittenThroughASymbolicLink`.
