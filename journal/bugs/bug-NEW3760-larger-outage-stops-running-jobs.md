# NEW3760. Raising the controller's --outage stops running Jobs

Status: open

It was found by a tester that was a model, on real processes, with the control plane and the stand-in kubelets of `testing/kubernetes/trial`. The manual lists what stops a Job, and a change of this option is not there.

**To repeat it.**

1. Start the controller with `--outage 30`, and let a Job with a grace of 2 s start. Its lease is 60 s.
2. Stop every copy with SIGTERM, and start one with `--outage 600`.

Its pods are stopped at once, with "Its lease could not be renewed in time", and it is queued again. Tollgate was up, and the lease was held. After a restart with the same `--outage`, the Job runs on.

**Cause.** `JobKeeper.timing` takes the notice, a tenth of `--outage`, from the present option, while the lease has the length that the old one gave. `whyToStop` then finds it running out.
By the same formula, going from the default to 7,200 stops each Job when 755 s of its 1,043 are left, which is before its next renewal. That was not run.

**To avoid it,** raise `--outage` only while no Job runs.
