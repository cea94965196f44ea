# NEW67. A relay gives old and new bytes under one ETag during one long write

Status: open

A tester that was a model found it on real processes. While one `write()` rewrote a file of 400 MiB in place, a reader got the old footer, and then with `If-Match` the new head. Writing a new file and renaming it is safe.

**Cause.** Linux stamps a file when a write begins. On ext4 neither a read nor a flush waits for it to end, so the relay takes the stamps for settled.

**Tried.** Before the flush in `FileStamps.settled`, two calls that need the file's lock, and change nothing:

- Removing an absent attribute waits for any write, but a read-only mount refuses it first.
- A direct read past the end waits for buffered writes. It needs an aligned direct buffer. With a heap buffer, the JDK cached an aligned one for that thread, and its later reads of files broke.

With both, the tester's script showed no mix in 8 tries, nor did a copy that writes with `O_DIRECT`. That was the version with the heap buffer.

**Why it is not in.** The mended version had not passed all the relay's tests, and only ext4 was tried. It also asks to change every file that it serves, which an audit log would show. And it misses an asynchronous
direct write, and a writer on another host. The direct read alone is the next thing to try.

**Expected failure.** `FileStampsTest`.
