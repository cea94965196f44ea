# KN37. Kubernetes' `baseline` policy refuses a relay's pod

Status: open

A relay has a folder that is not `immutable`. Under the `baseline` or `restricted` Pod Security Standard, its pod should be refused. Its `setpriv` command has run under no container runtime.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The container starts as root and adds `CAP_LEASE`, [to learn whether a file is being written](file-versions.md).

**Right.** The relay deploys, as in 0.3.0. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts KN37` shows it. It only reads the manifests. No Kubernetes was run.
