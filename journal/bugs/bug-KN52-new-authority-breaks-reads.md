# KN52. Replacing the authority breaks running reads

Status: fixed

The authority is replaced by the steps in docs/security.md. At the last one, workers' running streams fail, and relays' reads must resume.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** That step closes every connection that began with an old certificate, which came with [W8](bug-W8-connections-outlive-a-revocation.md)'s fix. Only mesh connections are replaced before it.

**Fix.** After a break, a stop asks its sender whether it has just closed a connection for its certificates (`Closures`). If either end has, it asks for the rest with `Range` and `If-Match` (`ResumingBody`). Any other break fails the read as before.
A worker's stream can be read again from a position. The driver rejoins its jobs on a new connection to the same process, and gets the notes that it missed.

**Set aside,** by argument. To keep an old connection because its peer has a new certificate would also keep that of whoever stole the old key.

**Cost,** only with TLS. A broken read is reported a round trip later, up to 3 s if the sender refuses, or about 5 s if it is silent. A dead worker or driver is noticed after 10 s, not at once. Both ends must run this release: there is a new header, a new note and two optional fields.
With or without TLS, a worker's source waits 30 s for its reader to come back before it fails its job. The query usually fails sooner, by the reader's own report.

**Test.** `NewAuthorityTest` was the expected failure. `DeployedWorkersTest.aRunningQueryOutlastsTheRemovalOfTheAuthorityThatItBeganUnder` takes the steps in a kit, and failed without the fix.
`ResumedContentsTest` compares resumed reads with their file, byte for byte, and replaces the file under one. The fix at first caused [NEW2520](bug-NEW2520-dead-worker-blamed-on-a-stream.md), [NEW2521](bug-NEW2521-resumed-read-mixes-versions.md) and [NEW2522](bug-NEW2522-resumed-stream-arrives-changed.md).
