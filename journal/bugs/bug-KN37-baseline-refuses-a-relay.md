# KN37. Kubernetes' `baseline` policy refuses a relay's pod

Status: fixed

A relay has a folder that is not `immutable`. Under the `baseline` or `restricted` Pod Security Standard, its pod should be refused. Its `setpriv` command has run under no container runtime.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The container starts as root and adds `CAP_LEASE`, [to learn whether a file is being written](../file-versions.md).

**Fix.** A file's owner may ask too, and `baseline` allows `CAP_SETUID`. So the pod has only that. The relay opens a file as its own user, and takes the owner's ID on that one thread, for the question alone.
The `restricted` policy is [NEW2266](bug-NEW2266-restricted-refuses-a-relay.md).

**Cost.** A relay that is taken over can read any user's files in its own read-only volumes.

**Tests.** `FileStampsTest.anotherUsersFileIsRefusedUnlessTheRelayHasCapLease`, and `testing/kubernetes/check`. No Kubernetes was run.
