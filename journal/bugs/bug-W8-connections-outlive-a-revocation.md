# W8. Open connections outlived a revocation

Status: fixed

A model found it by reading the manual, and the tests below then showed it. Only the mesh checked its open connections again. A revoked follower went on receiving
the log, and relays and workers kept their connections. A worker took any certificate of the authority.

**Cause.** TLS judges a certificate at a full handshake only, and the mesh's second check was its own.

**Fix.** `OpenConnections` lists every TLS connection of a node, and judges it after its handshake and at each change of the files or the peers.
`Tls.secure` fits that into each Vert.x server and client, and `RaftTls` into both ends of the Raft port, which also serves checkpoints and the log.
The mesh's own check is deleted, but for opening a successor before it closes a connection of a removed authority.

A worker takes its listed peers, the driver and its own site's agents. It knows the last two by their certificates' names, since no worker's file
of an earlier release lists them, and a rolling upgrade would have left the site with no healthy cores.

**Traps.** A resumed session is not verified, so a revoked caller could have come straight back. It also keeps its first certificates, so a sound node with a new key would have been
closed out for as long as it kept resuming. Nodes therefore resume no session when they dial. Each such connection now costs a full handshake and one more verification, which was not timed.

**Set aside,** by argument. A hook at each port can be forgotten by the next port. A hook in the trust manager sees no resumed session, and has no channel to close.

**Test.** `OpenConnectionsTest`, two tests in the replica's `SecurityTest`, and `DeployedWorkersTest`. All failed without the fix.
