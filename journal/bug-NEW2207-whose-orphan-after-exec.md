# NEW2207. After `exec`, `run` can mistake whose a daemon is

Status: open

Found by a model, as what the fix of [NEW2282](bug-NEW2282-run-kills-callers-daemon.md) leaves.

A script starts background work, and then `exec`s `run`. A daemon of that work with an empty environment is killed. One of the command's that has dropped both the mark and `TOLLGATE_QUERY_ID`, but has other variables, runs on after the lease.

**Cause.** The kernel does not say whose an orphan was.

**Cure, not tried.** Let a child of `run`, which inherits no children, be the subreaper. There is no expected failure yet.
