# MA36. A stopped Job read as complete with its work undone

Status: fixed

**Found by** a model's reading of the manual and the code.

**How it showed.** A Job had no `completions`, and one of its pods had succeeded. When Tollgate stopped the others, Kubernetes marked it `Complete`.

**Cause.** Kubernetes makes no more pods for such a Job, and completes it once none runs, even if it is suspended.

**Fix.** The controller fails such a Job, by a deadline that has passed. One with no success is suspended and queued again, as before. A pod could succeed between that check and the suspension, so the controller first takes Kubernetes' tracking finalizer off the running pods, and only then looks for a success.
Refusing such Jobs, or failing all that are stopped, would have taken away what works.

**Cost.** The Job's reason is `DeadlineExceeded`, and the `Stopped` event explains it.

**Test.** `testing/kubernetes/trial a_stopped_work_queue_fails_once_a_pod_has_succeeded`.
