# NEW2282. `run` kills a daemon of its caller's background work

Status: open

A script runs `sh backup.sh & exec tollgate run ...`. While the command runs, backup.sh starts a daemon and exits. `run` kills the backup, and exits with 0.

**Found by** a tester that was a model, on real processes.

**Cause.** The fix of [HO8](bug-HO8-run-under-a-lock-limit.md) made `run` a subreaper, which it also is for the children that it inherits by `exec`. It took every later orphan for the command's.

**What was tried.** If `run` had inherited children, it spared an orphan with the caller's environment. On a busy machine, it then missed a daemon of the command though the caller had no work, probably because it counted its own watchdog as inherited.
Work past its lease is the worse fault, so that was undone.

**Cure, not tried.** Let a child of `run`, which inherits no children, be the subreaper.

**Expected failure.** `test_run.py`: `test_a_daemon_that_the_callers_own_work_leaves_later_is_left_alone`.
