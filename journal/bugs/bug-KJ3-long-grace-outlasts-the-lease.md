# KJ3. A pod that was deleted with a long grace ran on with no lease

Status: fixed

**Found by** a tester, which is a model, on a real control plane with a script in place of kubelets.

**How it showed.** A tenant with `max_run_s: 20` deleted three Jobs' pods with `--grace-period=3600`, and ran 192 cores on a site of 64.

**Cause.** The lease allows for the template's grace, but a deletion may name any, and Kubernetes does not delete a pod twice.

**Fix.** The policy denies such a deletion. The controller shortens any grace that is longer than the template's, which covers evictions and namespaces with no policy.

**What is left** is [NEW5061](bug-NEW5061-long-eviction-with-no-controller.md).

**Test.** `testing/kubernetes/trial a_deletion_cannot_outlast_the_lease_or_cut_it_short`.
