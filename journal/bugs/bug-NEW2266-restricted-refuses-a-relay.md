# NEW2266. Kubernetes' `restricted` policy refuses a relay with a folder that may change

Status: open

A developer that was a model found it while fixing [KN37](bug-KN37-baseline-refuses-a-relay.md), of which it is the rest.

**Cause.** Linux tells whether a file is open for writing only to its owner, or with `CAP_LEASE`. That policy allows neither root nor a capability that leads to either.

**Cure,** not built. The pod would run as the files' owner, which the operator would have to name, and which fails for files of several owners.

**Expected failure.** `testing/bugs/run --scripts NEW2266`. It only reads the manifests.
