# A mesh connection of a removed authority stayed open

Status: fixed

Found by a tester that was a model, on real processes. After the three steps that replace an authority, an agent refused a fresh connection with an old certificate, but kept one that was already open.

**Cause.** The check of open connections looked at revocations and peers, and not at the chain. It also covered only those that the node had accepted, and not those that it had dialled.

**Fix.** Both ends check the other's chain before the connection is used, and again after each change of the files. A dialled connection is now also closed when its server's certificate is revoked.

**Test.** `RemovedAuthorityTest` fails without it. In that run one direction failed for another reason: a sound connection had closed too. The test had let go of its `Mesh`, and Vert.x closes the connections of a client that is garbage. A forced collection showed that in both directions on the old code. The test now holds its meshes, as nodes do. With the fix it passed ten times.

**Cost.** One more verification at each end of a new mesh connection. A connection remembers the certificates that it began with, so removing the old authority also closes those of sound nodes that date from before their renewal. They dial again, and messages under way are lost, as at any break. That break was a bug of its own, NEW108.
