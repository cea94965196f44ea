# KN7. A relay's hand-written folder with no tenants was open to all

Status: fixed

A tester that was a model found it on real processes. It is the rest of [Q11](bug-Q11-unsafe-defaults.md).

**Cause.** `configure` wrote `["*"]` as no `tenants`, so a relay could not tell a choice from an oversight.

**Fix.** `configure` writes `["*"]`, and a relay that listens off loopback does not start with a folder that has no `tenants`.

**Cost.** A file of 0.4.0 with a folder that is open to all must be written again before its relay is upgraded. A relay of 0.4.0 that starts on the new file refuses reads of that folder.

**Test.** `ExposedFoldersTest.offLoopbackARelayDoesNotStartWithAFolderThatNamesNoTenants`.
