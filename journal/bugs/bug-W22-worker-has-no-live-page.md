# W22. A worker's pod never passed its probes

Status: fixed

A tester that was a model found it. The manifests ask every role for `/live`, and a healthy worker answered 404.

**Cause.** A worker served only `/health`.

**Fix.** It serves `/live` too, as the manual says of every node.

**Test.** `DeployedWorkersTest.aWorkerIsLiveBeforeAnyAgentCountsIt`.
