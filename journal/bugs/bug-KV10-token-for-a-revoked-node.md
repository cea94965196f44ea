# KV10. Clients sent their tokens to a node whose certificate was revoked

Status: fixed

**Found by** a reviewer, which is a model, reading the manual's caveats.

**How it showed.** Whoever kept a removed node's key and address was sent each client's token, though `revoked.json` listed that certificate.

**Cause.** Only nodes read the list.

**Fix.** Everything of ours that sends a token reads the list beside its authority file, as a node does: both clients, and so the commands and the Trino router, Spark's executors, and the benchmarks.
The clients check before each request, and not in the handshake, which would miss open connections and resumed sessions. A list that is broken at the start is an error. One that breaks later leaves the last in force.

**What lost.** Fetching the list from the nodes. The revoked node would serve an empty one, so a client with one address gains nothing. And any node's key could then revoke all the others.
A list that the authority signs would cure the second, but not the first.

**Limit.** A client knows only the list that it was given, as it knows only the authority that it was given.

**Tests.** `HttpTransportTest.aRevokedNodeGetsNoTokenEvenOverAnOpenConnection`, `aTrustManagerRefusesARevokedServer`, and Python's `test_a_revoked_node_gets_no_token_even_over_an_open_connection`.
