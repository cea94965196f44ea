# A Kubernetes relay had no volume

Status: fixed

A relay's pod had none of its folders, and reported ready.

**Found by** a reading of the code.

**Cause.** The manifests mounted nothing for it, and `/health` did not look.

**Fix.** Each folder has a claim, and `/health` is 503 while one is missing. [The entry on Kubernetes](../kubernetes.md) has the rest.

**Test.** `manifests.test.js` and `ExposedFoldersTest`. No container runtime was tried.
