# NEW2282. `run` kills a daemon of its caller's background work

Status: fixed

A script runs `sh backup.sh & exec tollgate run ...`. While the command runs, backup.sh starts a daemon and exits. `run` kills the backup, and exits with 0.

**Found by** a tester that was a model, on real processes.

**Cause.** The fix of [HO8](bug-HO8-run-under-a-lock-limit.md) made `run` a subreaper, which it also is for the children that it inherits by `exec`. It took every later orphan for the command's.

**Fix.** If `run` inherited any children, an orphan is the command's only if it has the mark or the command's `TOLLGATE_QUERY_ID`, or shows no environment.

**Test.** `test_run.py`: `test_a_daemon_that_the_callers_own_work_leaves_later_is_left_alone`.

**Cost.** The kernel does not say whose an orphan was. So beside such work, a daemon of the caller's with an empty environment is still killed, and one of the command's that has lost both signs, but has other variables, is missed.
Without `exec`, neither can happen.
