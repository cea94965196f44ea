# A removed node's certificate was still trusted

Status: fixed

Found by a reading of the code. Any certificate of the authority passed for any node, at every port, for two years.

**Cause.** Only its signature and dates were checked.

**Fix.** A caller must be a configured peer of a role that uses that port, at a host that its certificate names. A certificate that bears a node's name is good only for that node. `configure` revokes the certificates of removed nodes and of deleted keys, in `revoked.json`. Open mesh connections are checked again every second.

**Test.** `KitTest.theCertificatesOfARemovedNodeAndOfALostKeyAreRefused`, `KitTest.aCertificateStandsOnlyForItsOwnNodeAndHost`, `SecurityTest.aNodeThatLeavesTheConfigurationLosesItsConnection`. On real processes, a relay's certificate and a replaced agent's were refused at the mesh port, where a current agent's was let in.

At the Raft port, checking the host of a certificate that bears no node's name hid the message that tells a replica what is wrong with its own. There the call back checks it, as before, which guards votes and appends but not the copying of checkpoints: an operator with an authority of their own lists such a certificate in `revoked.json`. Workers list no callers, and go by revocations alone. Open Raft and relay connections are not checked again.
