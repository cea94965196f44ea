# KN5. A hard link in an open folder gave out a restricted file

Status: fixed

A tester that was a model found it on real processes.

**Cause.** A file had the rules of the folders above the name by which it was read.

**Fix.** For a file with several names, the relay searches each folder that would refuse the read for the same inode. A search is kept for 30 s, or until the file's change time moves. If it cannot finish in 5 s, the file is refused.

To refuse every file with several names lost: one backup by `cp -al` would have closed a whole folder.

**Cost.** Such a read can wait for the search. A file with one name costs one more `stat` for each such folder. If a folder of links is moved into a restricted one, their other names are closed up to 30 s later.

**Test.** `ExposedFoldersTest.aHardLinkHasTheRulesOfEveryFolderInWhichItsFileHasAName`.
