# NEW67. A relay gave old and new bytes under one ETag during one long write

Status: fixed

A tester that was a model found it on real processes. While one `write()` rewrote a file of 400 MiB in place, a reader got the old footer, and then with `If-Match` the new head. Writing a new file and renaming it was safe.

**Cause.** Linux stamps a file when a write begins. On ext4 neither a read nor a flush waits for it to end, so the relay took the stamps for settled. On a tmpfs it summed the half-written file, and kept those sums.

**Fix.** `FileStamps.settled` makes a direct read past the file's end. That needs the lock that a write holds, reads nothing from the disk, and works on a read-only mount. A file system that refuses it is served as before.
On a tmpfs or ramfs, sums are used again only once two requests have found the same. Writers that no read can wait for are [NEW140](bug-NEW140-write-that-no-read-waits-for.md).

**Which calls wait for an ordinary write.** A C program timed each once, on Linux 7.3.

| call | ext4 | XFS | Btrfs | tmpfs |
| --- | --- | --- | --- | --- |
| a read | no | yes | no | no |
| a direct read, at the start or past the end | yes | yes | yes | no |
| `lseek` with `SEEK_DATA` or `SEEK_HOLE` | yes | no | yes | yes |
| `lseek` with `SEEK_END`, or `getxattr` | no | no | no | no |

**What lost.** Java 17 has no `SEEK_DATA` without a native library. Removing an absent attribute waits for any write, but asks to change the file, and a read-only mount refuses it first.
A direct read into a heap buffer made the JDK cache an aligned one for that thread, whose later reads of files broke.

**Test.** `FileStampsTest.stampsAreNotSettledUntilTheWriteThatMadeThemHasEnded` was the expected failure. `ChangingFilesTest.theHeadOfAFinishedFileDoesNotMatchAFooterReadHalfway` is for a tmpfs. Both fail without the fix.

**Rerun.** The tester's script was not at hand, so a new one takes its steps with a real relay. These are the mixed reads in 4 tries, with an ordinary write:

| file system | before | after |
| --- | --- | --- |
| ext4; with `data=journal`; mounted read-only; under overlayfs | 4 each | 0 |
| tmpfs, ramfs | 3, 4 | 0 |
| XFS, Btrfs, FUSE (bindfs) | 0 | 0 |

A file on squashfs is still served. NFS was not tried.

**Cost.** One more open and read for each request. A request waits for a write in progress, on one of the relay's disk threads. On a tmpfs, a file is summed once more.
