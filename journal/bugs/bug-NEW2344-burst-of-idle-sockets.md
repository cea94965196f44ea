# NEW2344. A burst of idle sockets still used up a replica's descriptors

Status: fixed

Found by a tester that was a model, on real processes. 6,000 sockets in half a second, at the mesh or Raft port, ended a replica that had 4,096 descriptors.

**Cause.** [KN22](bug-KN22-idle-sockets-at-node-ports.md)'s fix forgot the oldest socket at once, while its close still waited on another event loop.

**Fix.** Such sockets count until they are closed. While an eighth of the limit is being closed, new ones are refused, much as at the ports for clients.

**Test.** `HandshakesTest`. The first case was run again: it peaked at 1,028 descriptors, and the replica stayed ready.

**Cost.** A peer that dials during such a burst may have to dial again.
