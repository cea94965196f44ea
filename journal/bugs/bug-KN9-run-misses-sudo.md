# KN9. Background work that `run` started with `sudo` outlived the lease, in silence

Status: fixed

**Found by.** A reviewer, which is a model, reading what [J26](bug-J26-daemon-outlives-the-lease.md) left. A tester, also a model, then showed it.

**How it showed.** After a cancellation, work from `sudo sh -c 'work &'` ran on beside the next query, and `run` said nothing.

**Cause.** `sudo` resets the limit that bears the mark. And when `run` did find a process that it could not kill, it released the room all the same.

**Fix.** As for [HO8](bug-HO8-run-under-a-lock-limit.md), orphans become children of `run`, whoever owns them. If it may not kill one, it names it, and keeps the lease until that ends.
If it is interrupted or loses the lease first, it fails, and sends no ending.

**Test.** `test_run.py`: `test_a_daemon_without_the_mark_is_stopped` and `test_work_that_cannot_be_killed_keeps_its_room`.

**Cost.** A command that leaves another user's daemon behind keeps `run` waiting.

**What remains.** Work that a service starts on request, as with `docker run -d` or `ssh`, is no descendant. To `run`, that request is like any other write to a socket, so it can neither be followed nor refused.
A daemon with no mark escapes if `run` is killed within half a second of its start. Other systems than Linux have neither subreapers nor marks.
