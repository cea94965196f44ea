# KN22. Idle sockets at the mesh or Raft port can use up a node's descriptors

Status: open

Anyone who can reach a node's `mesh` or `raft` port can open sockets there, and show no certificate, until the node has no file descriptors left.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** `Doorway` guards only the ports for clients. It is the rest of [D7](bug-D7-stalled-clients.md).

**Right.** Sockets that have shown no certificate are bounded at every port. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts KN22`. That script has not yet been seen to show it in its present form. It tries the mesh port alone.
