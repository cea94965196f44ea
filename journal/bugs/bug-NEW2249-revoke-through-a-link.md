# NEW2249. `token --revoke` through a symbolic link left the token in the real file

Status: fixed

Found by a model's reading, and shown in a unit test. Nodes that read the real file would go on accepting the token.

**Cause.** The new file was renamed over the link.

**Fix.** The link is followed first, when adding a token too. One that leads nowhere is an error.

**Test.** `TokensTest.aTokenThatIsRevokedThroughALinkLeavesTheFileBehindIt`.
