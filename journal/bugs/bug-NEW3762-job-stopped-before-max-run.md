# NEW3762. A Job that fits its tenant's max_run_s is stopped early, and restarted for ever

Status: open

It was found by a tester that was a model, on real processes, with the control plane and the stand-in kubelets of `testing/kubernetes/trial`. The manual says only that a Job that *reaches* `max_run_s` is queued again.

**To repeat it.** Give a tenant `max_run_s: 40`, and run the controller with `--outage 30`. Create a Job with `duration-s: "20"` and a grace of 20 s, whose pod runs for 20 s.

Each attempt is stopped after about 11 s, with "Its lease could not be renewed in time", and the next starts at once. It had six attempts in 65 s, and none can succeed. With `max_run_s: 90` it completes.

**Cause.** The lease ends at `max_run_s`, and `Timing.isRunningOut` stops a Job when its notice, its grace and 5 s are left. By that formula, the defaults take 95 s off every `max_run_s`.
Stopping a grace early may be needed. But the manual does not say so, the event names another cause, and `JobKeeper.hear` starts a Job whose `duration-s` cannot fit in what is left.

**To avoid it,** allow that much more in `max_run_s`.
