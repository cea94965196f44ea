# How a relay knows that a file is whole

## The problem

Linux stamps a file when a write begins, so equal stamps before and after a read do not show that no write was going on. Three fixes each found a call that
happens to wait for one kind of write: a flush ([NEW35](bugs/bug-NEW35-mapped-file-rewritten.md)), a direct read ([NEW67](bugs/bug-NEW67-long-write-under-one-etag.md)) and the removal
of an attribute ([NEW140](bugs/bug-NEW140-write-that-no-read-waits-for.md)). A tmpfs also had sums of its blocks. Direct writes behind a read-only mount, and asynchronous
ones anywhere, were still left ([NEW200](bugs/bug-NEW200-write-behind-a-read-only-mount.md)). So was a writer that pauses between two `write()` calls, as `cp` may.

## The choice

The kernel counts the open descriptions through which a file can be written, and refuses a read lease unless there is none. Every kind of write holds one until it ends.
So the relay takes the stamps, waits out the clock's tick, takes and drops a lease, and compares the stamps again. Any later write opens the file anew and stamps it before a byte changes.

That argument holds only where the kernel sees every writer and stamps every first store, so the relay allows ext4, XFS, Btrfs and F2FS, and refuses the rest.
Elsewhere only the operator knows, and says so with `immutable: true`. The flush, the direct read, the attribute and the sums are deleted.

| option | why not |
| --- | --- |
| One more call that waits for a write | None exists for asynchronous writes, or for the pause between two writes. |
| A digest of the contents as the version | It names a half-written file as readily as a whole one: NEW140 saw that in 3 of 4 tries. It also reads a whole file to serve its footer. |
| Serve only files older than some age | No write's time has a bound. |
| Serve only files whose change time is after their modification time, as after a rename | A plain `cp` leaves them equal, and so may a rename within one tick. |
| Hold the lease for the whole read | A slow reader would hold up a writer for 45 s. |
| Run the relay as the files' owner | It is allowed, but a folder may have several owners, so the shipped files give `CAP_LEASE`. |

These were argued, and only the chosen one was built. NEW140 had set leases aside, since only an owner may take one and it holds up writers. `CAP_LEASE` answers the first, and dropping the lease at once the second.

## Costs and traps

- Java 17 cannot call `fcntl`, so the relay uses JNA.
- A writer that meets the lease sends its holder SIGIO, which ends a process by default. The relay asks for SIGURG instead.
- Kubernetes has no ambient capabilities, so the relay's container starts as root and drops to its user with `setpriv`. That command ran here as a plain process, and under no container runtime.
- A file that some process always keeps open for writing is never served.
- The ETag was at first only time and size, which other bytes can have too. [Now it has more](comparing-copies.md).
- Only ext4 and a tmpfs were run. The other file systems' places on or off the list rest on knowledge of the kernel.
