# NEW140. A relay mixed versions during one long write that no read waits for

Status: fixed

A developer that was a model found it on real processes, while fixing [NEW67](bug-NEW67-long-write-under-one-etag.md), of which it is the rest.

One `write()` with `O_DIRECT` rewrote a file of 400 MiB in place. A reader got the old footer, and then with `If-Match` the new head: in 4 of 4 tries on XFS, 1 of 4 on ext4, and none on Btrfs.
By reading, a tmpfs allows it too, if no byte changes from the start of the first request to the end of the second. Writing a new file and renaming it is safe.

**Cause.** The file is stamped when the write begins. A direct overwrite shares the file's lock with readers, so nothing tells a relay that it is still going on.

**Fix.** `FileStamps.settled` asks to remove the attribute with the empty name. Linux takes the file's lock alone before it checks the caller's rights or the name, so the call waits for the write and then always fails.
It is made only on Linux's own local file systems, since FUSE and Ceph would pass it to a server. NEW67 had set this call aside because a read-only mount refuses it at once, so the direct read stays beside it.
Such mounts, and asynchronous writes, are [NEW200](bug-NEW200-write-behind-a-read-only-mount.md).

**What lost.** A C program timed ten read-only calls against such a write, among them direct reads, `SEEK_DATA`, `SEEK_HOLE`, `FIEMAP` and a flush. On ext4 and XFS only the flush took as long, and the relay's runs show that this is chance.
A read lease does tell that a writer has the file open, but only the file's owner may take one, and it holds up writers.

Sums of the contents need no lock, and a relay has them on a tmpfs. With sums alone it mixed versions there in 3 of 4 tries, since it summed the half-written file. Summing twice ended that in the runs, but cannot in general:
a write that is stalled, or is passing over bytes that stay the same, looks like one that has ended. On a disk it would also read a whole file twice to serve its footer.

**Set aside,** by argument. inotify reports a write's end, which is too late for two requests within it. A wait that grows with the file's size delays every fresh file, and no write's time has a bound.

**Test.** `FileStampsTest.norUntilADirectWriteHasEnded` was the expected failure. `norOnATmpfs` fails without the fix too, and `settlingChangesNothing` checks the file's stamps and attributes.

**Rerun,** with a real relay on Linux 7.3. These are the mixed reads. The stalled write took half of its source from pages that `userfaultfd` held back for 3 s, and was read in one request.

| write | before | after |
| --- | --- | --- |
| direct, on ext4, XFS and overlayfs | 4 of 4 each | 0 |
| stalled, on a tmpfs | 3 of 3 | 0 |
| direct on Btrfs; ordinary on all these and ramfs | 0 | 0 |

By itself, the call also waited for the stalled write when made by a user who may only read the file.

**Cost.** One more open and call for each request. A request waits while its file system is frozen, as for a snapshot. By reading, it recalls a delegation that an NFS server on the same host has given for the file, and a security module may log the refusal.
