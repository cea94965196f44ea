# KJ12. A negative grace period put a Job's deadline after its lease

Status: fixed

**Found by** a tester, which is a model, on a real control plane with a script in place of kubelets.

**How it showed.** With a grace of -300 and a `max_run_s` of 25, a Job's deadline was 319 s, and its pod ran on after the lease.

**Cause and fix.** The grace was subtracted as given. It now counts as at least 1 s, which is what Kubernetes gives such a pod.

**Test.** `JobQueryTest.aNegativeGraceCountsAsASecond`.
