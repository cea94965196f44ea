# A Kubernetes drain could take a majority

Status: fixed

Nothing kept a cell's replicas on separate machines, or from being evicted together.

**Found by** a reading of the code.

**Cause.** The manifests had no disruption budget or anti-affinity, and liveness was a TCP check.

**Fix.** They have both, liveness uses `/live`, and `deploy/kubernetes/roll` upgrades one pod at a time. [The entry on Kubernetes](../kubernetes.md) has the rest.

**Test.** `manifests.test.js`. The run under a real control plane that the entry describes was not repeated.
