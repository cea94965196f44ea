# Two replicas at new addresses left a cell without a leader

Status: fixed

Found by a model that read the Kubernetes manifests, and reproduced it on loopback: the cell had no leader for 24 s.

**Cause.** Raft dials through the JDK, which keeps an answer about a name for 30 s.

**Fix.** Nodes keep one for a second. The setting is the JVM's, so a node makes it before its first look-up.

**Test.** `NewAddressesIT`, on real processes, which is also the first case. It sets the JDK's own time to an hour. If the two that moved have all the entries they elect a leader without the third, which hid the
fault from the first version of the test.
