# HO8. Under a finite limit on file locks, `run` silently left background work running

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** After `ulimit -x 65536`, `run q.json -- sh -c 'sleep 60 &'` exited with 0 and completed the query, and the work went on.

**Cause.** A daemon was known only by a mark in that limit. The mark is at least 2^40, so setting it failed, and the failure was ignored.

**Fix.** `run` is now a subreaper, so the kernel makes each orphan its child. Both it and its watchdog count such children among the command's. Those that `run` had before the command began are its caller's, and are left alone.
If JNA cannot be loaded and no mark can be set either, the command is not started.

**Test.** `test_run.py`: `test_a_daemon_without_the_mark_is_stopped` and `test_orphans_are_reaped_and_the_callers_own_children_are_left_alone`.

**Cost.** `run` loads JNA. It caused [NEW2282](bug-NEW2282-run-kills-callers-daemon.md).

**What else was weighed.** A mark below the limit could be another job's too. The mark stays, since only it finds a daemon that detaches in the half second before `run` is killed.
