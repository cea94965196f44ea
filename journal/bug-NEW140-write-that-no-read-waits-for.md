# NEW140. A relay can mix versions during one long write that no read waits for

Status: open

A developer that was a model found it on real processes, while fixing [NEW67](bug-NEW67-long-write-under-one-etag.md), of which it is the rest.

One `write()` with `O_DIRECT` rewrote a file of 400 MiB in place. A reader got the old footer, and then with `If-Match` the new head: in 4 of 4 tries on XFS, 1 of 4 on ext4, and none on Btrfs.
By reading, a tmpfs allows it too, if no byte changes from the start of the first request to the end of the second. Writing a new file and renaming it is safe.

**Cause.** The file is stamped when the write begins. A direct overwrite shares the file's lock with readers, so nothing tells a relay that it is still going on.

**Tried.** A C program timed ten read-only calls against such a write, among them direct reads, `SEEK_DATA`, `SEEK_HOLE`, `FIEMAP` and a flush. On ext4 and XFS only the flush took as long, and the relay's runs show that this is chance.
A read lease does tell that a writer has the file open, but only the file's owner may take one, and it holds up writers.

Sums of the contents need no lock, and a relay has them on a tmpfs. With sums alone it mixed versions there in 3 of 4 tries, since it summed the half-written file. Summing twice ended that in the runs, but cannot in general:
a write that is stalled, or is passing over bytes that stay the same, looks like one that has ended. On a disk it would also read a whole file twice to serve its footer.

**Set aside,** by argument. inotify reports a write's end, which is too late for two requests within it. A wait that grows with the file's size delays every fresh file, and no write's time has a bound.

**Expected failure.** `FileStampsTest.norUntilADirectWriteHasEnded`.
