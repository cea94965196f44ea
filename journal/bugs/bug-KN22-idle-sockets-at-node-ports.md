# Idle sockets at the mesh or Raft port could use up a node's descriptors

Status: fixed

Left by the fix of [D7](bug-D7-stalled-clients.md), and listed by a model's review.

**Cause.** Only the ports for clients counted sockets before the handshake.

**Fix.** `Handshakes` bounds the sockets that have shown no certificate, at every mesh and Raft port. The oldest makes way, so that a peer can still get in.

**Tests.** `theMeshKeepsOnlySoManySocketsThatHaveShownNoCertificate` and `theRaftPortKeepsOnlySoManySocketsThatHaveShownNoCertificate`, in the two `SecurityTest`s.

**Cost.** Past 1,024 handshakes at once, some peers dial again.
