# NEW3761. A Job is started although its deadline can no longer be met

Status: open

It was found by a tester that was a model, on real processes, with the control plane and the stand-in kubelets of `testing/kubernetes/trial`. The manual says that `finish-within-s` counts from the Job's creation, and that the Job "is not started once that cannot be met".

**To repeat it.**

1. Create a Job with `duration-s: "30"`, `finish-within-s: "40"` and a mistyped annotation, so that it is `Invalid`.
2. After 27 s, remove the mistyped annotation.

It starts at 28 s and ends at 58 s. A Job of 60 s within 65 s that was created while no copy led was likewise started at 31 s. A Job that spends the 27 s waiting for room is rightly not started.

**Cause.** `JobQuery.after` takes off only `queuedAfterS`, the Job's age when its attempt began. The time from then until the query is sent is lost, so Tollgate counts the deadline from too late.
`JobQuery.isOverdue` should catch that, but compares the age with the deadline itself, and leaves out the duration.
