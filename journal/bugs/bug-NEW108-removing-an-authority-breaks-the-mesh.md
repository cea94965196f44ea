# NEW108: removing the old authority refused queries as `unreachable`

Status: fixed

**Found by** a tester that was a model, on real processes and a busy machine. For about 2 s after the last step of replacing an authority, a healthy estate rejected queries for good: 6 of 6 removals.

**Cause.** NEW96's fix. It closed every connection that had begun with an old certificate, which is all of them. The breaks came at different moments on a probe's hops, and together passed the limit for silence.

**Fix.** A node replaces a connection that it dialled when its own certificate changes, or when the server's is no longer trusted. It moves to the successor only once that has been heard,
and closes the old one once that is idle, or 2 s later if it is no longer trusted. Each version of the files gets a new client, so that no session with an old certificate is resumed.
If the successor fails, a trusted connection stays and an untrusted one is closed. A revoked one is closed at once, as is an accepted one that is no longer trusted.

**What failed.** My first version always closed the old one after 2 s. A tester read that this would fail the running jobs of `load --execute` at each renewal of its certificate. The test now checks that it stays open.

**Cost.** A connection to a server of a removed authority lasts until the successor fails: usually one handshake, and about 10 s if that server stalls it.

**Test.** `RemovedAuthorityTest.aReplacementByTheManualOpensEachNewConnectionBeforeItClosesTheOld`. Without the fix it times out, since the first connection is never replaced. The tester's script then had 341 of 341 admitted over three removals.
