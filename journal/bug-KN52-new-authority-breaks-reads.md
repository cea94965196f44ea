# KN52. Replacing the authority breaks running reads

Status: open

The authority is replaced by the steps in docs/security.md. At the last one, workers' running streams fail, and relays' reads must resume.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** That step closes every connection that began with an old certificate, which came with [W8](bug-W8-connections-outlive-a-revocation.md)'s fix. Only mesh connections are replaced before it.

**Right.** Running work goes on. TLS cannot give an open connection a new certificate, so each stop would have to resume its reads on a new one. That is the cure for [NEW122](bug-NEW122-burst-on-a-long-link.md) too. It was not built.

**Expected failure.** `NewAuthorityTest`.
