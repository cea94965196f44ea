# NEW2282. `run` kills a daemon of its caller's background work

Status: fixed

A script runs `sh backup.sh & exec tollgate run ...`. While the command runs, backup.sh starts a daemon and exits. `run` kills the backup, and exits with 0.

**Found by** a tester that was a model, on real processes.

**Cause.** The fix of [HO8](bug-HO8-run-under-a-lock-limit.md) made `run` a subreaper, which it also is for the children that it inherits by `exec`. It took every later orphan for the command's.

**What was tried.** If `run` had inherited children, it spared an orphan with the caller's environment. On a busy machine, it then missed a daemon of the command though the caller had no work, probably because it counted its own watchdog as inherited.
Work past its lease is the worse fault, so that was undone.

**Fix.** If the launcher's process has children, or is a container's first, it starts `run` in a new child and stays behind to pass on signals and the status. The caller's work is then no descendant of the subreaper, so nothing has to be guessed.
A third shell kills `run` if the one that stayed is killed.

**Test.** `test_run.py`: `test_a_daemon_that_the_callers_own_work_leaves_later_is_left_alone`. The tests of signals and unmarked daemons run in both ways, and the whole file passed once in both.

**Cost.** Two more shells in that case. SIGSTOP to the first process alone does not stop `run`.

**What else was weighed.** The shell that starts the command could be the subreaper, but bash cannot call `prctl`. A mark on the caller's processes would be lost through `sudo`.
