# With a new authority, `configure` wrote certificates that no node accepts

Status: fixed

Found by a tester that was a model, on real processes. It replaced the authority as documented, with one whose subject key identifier is not the SHA-1 of its key. `configure` exited 0, a restarted replica exited with 2, and at the end a client reached no node.

**Cause.** `Authority.issue` computed the authority's key identifier, where it should have copied it. And `configure` checked only the issuer and the signature, never a chain as a node does.

**Fix.** The identifier is copied. A certificate that names another is issued again, so one more run mends a kit that was hit. Before it issues anything, `configure` judges a trial certificate as a node would, and refuses an authority that fails.

**Test.** `KitTest.anAuthorityMayIdentifyItsKeyInAnyWay` and `KitTest.anAuthorityThatNodesWouldRefuseReplacesNoCertificate` fail without it.

**Limit.** The trial is Java's. A client's TLS library may ask more of an authority, such as that it has not expired.
