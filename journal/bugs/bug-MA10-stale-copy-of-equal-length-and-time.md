# MA10. Spark reads a stale copy that has its primary's length and time

Status: fixed

A model found it by reading, and a tester that was a model showed it with files from `tar --mtime`. The primary's sum was 1000, and the driver gave 200 from its own copy.

**Cause.** Other copies were compared with the driver's by digest, but the driver's with the primary only by name, length and time.

**Fix.** Before a scan of a folder whose `primary` is not its `path`, `ListedCopies` has the relays give both digests, and refuses if they differ.
No setting names the primary's site, so it finds that copy as it finds the driver's: by inode and change time, or else all copies of that length and time must agree. A scan at the driver's own site used to skip the digests, and no longer does for such a folder.

An RDD of files lists them before it has a lease, and a relay answers only a lease's holder. So an RDD of such a folder is refused.
Iceberg's files and Delta's numbered logs never change under one name, and are compared as before.

**Cost.** Such a scan asks relays about each file, and the first one has each file hashed at two sites. It is refused while the primary's relay is down, and that refusal comes after the admission.

**What lost,** by argument. To read the primary through the driver's mount would move the whole table past the relays, unbilled.

**Tests.** `ListedFilesRddTest.theDriversCopyIsRefusedIfThePrimaryHasOtherBytesOfEqualTimeAndLength`, and `PrimaryCopiesTest.anRddMayNotReadACopyThatCanLag`.
