# NEW200. Through a read-only mount, a relay can mix versions during one long write

Status: fixed

A developer that was a model found it on real processes, while fixing [NEW140](bug-NEW140-write-that-no-read-waits-for.md), of which it is the rest.

The relay's folder is a read-only mount, as in the Kubernetes manifests, and one `write()` rewrites a file in place through another mount. With `O_DIRECT` on ext4, a reader got the old footer and then, with `If-Match`, the new head in 4 of 4 tries.
With a write that stalled on a tmpfs, one request got both versions in 3 of 3. An ordinary write to a disk is safe, and so is writing a new file and renaming it.
By reading, an asynchronous direct write (AIO or io_uring) can do the same on any mount, since it gives up the file's lock before its bytes are written.

**Cause.** The file is stamped when the write begins, and only a call that takes its lock alone waits for such a write. The one that a relay makes asks to change the file, which a read-only mount refuses before it takes the lock.

**Tried.** NEW140 lists the ten read-only calls that were timed, read leases, and sums of the contents. `SEEK_DATA` would do on a tmpfs, but Java 17 has it only with a native library.
To refuse read-only mounts would make operators give relays the right to write, which is worse.

**Fix.** The relay no longer waits for writes. It asks the kernel whether the file is open for writing, and refuses where the kernel cannot say: see [the design](../file-versions.md).

**Test.** `FileStampsTest.stampsAreNotSettledDuringAWriteBehindAReadOnlyMount` was the expected failure. `ChangingFilesTest` has a paused writer, a mapping and a tmpfs.
