# NEW3103. The Kubernetes manifests took a relay's bucket for a folder

Status: fixed

Found by a model, by reading. No release had buckets.

**Cause.** Each exposed path got a claim, mounted at that path, so the pod waited for a volume at `s3://...`. It also asked for a capability that a bucket does not need, and nothing brought the keys.

**Fix.** Only local folders get claims and the capability. The folder of the keys is a Secret that the operator makes, `HOST-keys`. A single file mounted by `subPath` would not follow a change of keys.

**Test.** "a relay's bucket needs no claim and no capability" in `manifests.test.js`. No container has run it.
