# MA7. Spark checks hidden and read-only folders only at the start

Status: fixed

A model found it by reading, and a tester that was a model showed it. A folder that is allowed only at sin was mounted at fra, and empty. Its first file came later, and 20 s after that a UDF at fra returned the row.

**Cause.** The check ran once, and an empty folder looks like one that is not mounted.

**Fix.** `FolderWatch` repeats both checks: every 2 s for a local path, and every minute for a store. On a breach an executor halts, and a driver stops its context. A file system that fails stops nothing, since it gives a program nothing either.
The time between two checks, and other ways to the same files, are [NEW5200](bug-NEW5200-folder-checks-miss-other-ways-in.md).

**Cost.** Each process lists each forbidden folder at those intervals, and a store denies one trial write a minute for each copied folder.

**What lost,** by argument. To refuse an empty folder that can be listed would refuse every bare mount point, and a missing folder can appear later just as well.

**The trial had the bug.** `testing/spark/run safety` wrote its restricted tables after Spark had started, in sight of every process. It now writes them first, so that they are hidden.

**Tests.** `ForbiddenFoldersTest.sparkStopsOnceAFolderThatWasEmptyHasAFile`, and `FolderWatchTest`.
