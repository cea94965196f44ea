# W7. A running pod missed the first revocation

Status: fixed

A tester that was a model found it. A pod still let in a revoked certificate after new manifests were applied.

**Cause.** The container links its Secret's files into a writable folder once, at its start, and `revoked.json` exists only from the first revocation on.

**Fix.** The container also links `revoked.json`, whether it exists or not. A node takes a dangling link for an empty list. No other file can join a pod's Secret, since each has one node. Writing an empty list into each kit was set aside: it would leave out kits that are rendered without a new `configure`.

**Test.** `testing/kubernetes` runs the command, and then adds the file. Its planted fault is the old command.
