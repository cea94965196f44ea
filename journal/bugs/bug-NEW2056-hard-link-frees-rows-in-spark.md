# NEW2056. A hard link in an open folder frees restricted rows in Spark

Status: fixed

A tester that was a model found it on real processes. It is the rest of [KN5](bug-KN5-hard-link-gives-out-a-file.md).

**Cause.** Only the relay looks for a file's other names, and a scan at the file's own site passes no relay.

**Fix.** The relay's search for a file's other names is now a module that both use. The driver applies it to each file of a scan, an RDD and `addFile`. A linked file's footer is read where the restricted folder is kept.

**Cost.** With restricted folders, the driver looks at each scanned file once more for each of them. A file with several names makes it search those folders, about every 30 s.

**Test.** `ResidencyTest.aHardLinkInAnOpenFolderFreesNoRows`.
