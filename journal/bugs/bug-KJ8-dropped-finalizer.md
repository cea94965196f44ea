# KJ8. A tenant could drop a deleted Job's finalizer, and its pods ran for ever

Status: fixed

**Found by** a tester, which is a model, on a real control plane with a script in place of kubelets.

**How it showed.** During a change of leader, a tenant deleted its Job with `--cascade=orphan` and removed the finalizer. Nothing stopped the pod, and 128 cores ran on a site of 64.

**Cause.** The policy stopped guarding a Job once it was deleted, and the controller acted only on pods whose Job it knew.

**Fix.** The policy guards a deleted Job, and keeps a running pod's owner, so the Job's deadline still applies to it. A leader also deletes started pods that have no Job.
Denying orphaning altogether was rejected: it is the API's default for a Job, so plain clients would break.

**Tests.** `testing/kubernetes/trial a_deleted_job_keeps_its_finalizer_and_its_pods pods_whose_job_vanished_with_no_leader_are_stopped`.
