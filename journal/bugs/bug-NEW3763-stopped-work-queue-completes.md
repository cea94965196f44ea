# NEW3763. A stopped work-queue Job is marked Complete

Status: open

It was found by a tester that was a model, on real processes, with the control plane and the stand-in kubelets of `testing/kubernetes/trial`. The manual says that a stopped Job is queued again, and that only pods that had succeeded do not run again.

**To repeat it.**

1. Create a Job with `parallelism: 3` and no `completions`, which is Kubernetes' form for a work queue.
2. Let one pod succeed, while the other two still work.
3. Cancel its query.

The two pods are killed, and the event says that the Job is queued again. But it becomes `Complete`, and they never run again, so unfinished work looks like a success. With `completions: 3` they run again.
A preemption does the same.

**Likely cause.** Kubernetes counts such a Job as complete once one pod has succeeded and none is active, even while it is suspended. The controller stops a Job by suspending it, and accepts this form with no warning.

**To avoid it,** set `completions`.
