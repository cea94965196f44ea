# NEW93. `configure` wrote certificates with which no node started

Status: fixed

Found by a tester that was a model, on real processes. The authority was replaced as documented, by one whose key identifier is not the SHA-1 of its key. `configure` exited with 0, and a restarted replica with 2.

**Cause.** `Authority.issue` computed the identifier, where it had to copy the authority's own. Nothing judged a certificate as a node does.

**Fix.** It is copied, and certificates that name another are issued again. An authority whose trial certificate a node would refuse is refused before anything is written.

**Tests.** `KitTest.anAuthorityMayIdentifyItsKeyInAnyWay` and `anAuthorityThatNodesWouldRefuseReplacesNoCertificate`.
