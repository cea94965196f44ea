# KV3. Another caller's cancel hands on room that is still promised

Status: fixed

A holder took all of a site's cores, and an operator cancelled its query. A second query got those cores at once, and the first holder's `check()` still passed 20 s later. Another caller's `complete` did the same.
The clients' `replace` also completed the old query as soon as the new one was admitted, before its caller could have moved.

**Cause.** An ending with no name was taken for the holder's own word that it had stopped. The clients took an admission for a finished move.

**Fix.** [Confirmed endings](../confirmed-endings.md). It deletes no code.

**Tests.** `SupersededPromisesTest` in the ledger and in the audit, `UnheardEndingTest`, `JobsTest`, `HolderTest`, `ClientLeasesTest` and `test_leases.py`.
On a real cluster, `test_holders_life.py` cancels and completes a Java holder, a Python one and `run`, and `test_cluster.py` shrinks a query.
