# NEW530. A twin cluster's relay served its own file of the same name

Status: fixed

A model found it by reading, while [messages were given recipients](../addressed-messages.md).

**Cause.** A relay checked only that a hop's route leaves its site. If a peer's address led to the relay of another cluster with the same site names, on loopback or under the same authority, that relay answered with its own bytes.

**Fix.** Each request between relays or workers names the node and the cluster that it is for, and any other answers 421.

**Limits.** A relay of 0.4.0 names no recipient, and is served. A cluster that release 0.3.0 founded has no ID in its files, and relays do not learn the logged one. Off loopback, its own authority keeps a twin out.

**Test.** `DifferingCopiesTest.aHopThatReachesATwinClustersRelayIsRefused`.
