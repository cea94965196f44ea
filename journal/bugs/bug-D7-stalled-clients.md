# Stalled clients killed a replica

Status: fixed

Found by a tester that was a model. 13,000 clients that announced a body and stalled ran the leader out of memory. Idle clients used up a replica's file descriptors.

**Cause.** A body got 64 KiB before it arrived, which nothing counted. The limit on connections ignored `ulimit -n`, and counted a socket only after its handshake.

**Fix.** A body takes memory only as it arrives. `ClientConnections` sees each socket as it is accepted, and keeps to half the descriptors and to what the heap can afford.

**Test.** `ClientConnectionsTest`, `RequestBodyTest`. Its 2 cases were run again on real processes, and hold.

Vert.x has no public hook before the handshake, so `Doorway` extends its transport. The ports for other nodes have no such limit.
