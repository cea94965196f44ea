# NEW2100. A late change with no version was applied if its connection was still open

Status: fixed

Found by a model's reading, as what [DV2](bug-DV2-late-change-undoes-a-later-one.md)'s first fix left. A proxy, or a network that heals, can deliver an abandoned `PUT /v1/topology` or move well before the end of its connection. It then undid later changes.

**Cause.** Such a request says nothing of when it was sent. Its bytes are those of a deliberate revert, so the node guessed from the state of the connection.

**Fix.** `PUT /v1/topology` and `PUT /v1/cells/NAME`, the only requests that make a version, get 428 unless they state the one that they build on. The node refuses them as it parses them, and the leader compares the version as before. The check of the caller's connection is gone, and so is the translation of a refusal for a version that the node had filled in. The four files went from 693 lines to 658.

**Tried.** 699e4fa0 built the same, and was taken out again because it broke callers that followed 0.4.0's manual. No rule that keeps those working can be complete. That commit also let a change with no version pass if it changed nothing, so a script could work until its first real edit.

**Not chosen.**

- A redirect to `?base_version=N` would be followed only by a caller that is still there. But `curl -f` takes a redirect for a success, so a script would change nothing and not know.
- A version on `POST /v1/cells/NAME/fence`. A fence makes no version and has no opposite that it could undo. It is the operator's word that a cell has stopped for good, and is refused while any cell hears that one. No version changes when a cell comes back, so stating one would not date that word.

**Test.** `TopologyTest.aChangeThatStatesNoVersionIsRefusedSinceItMayBeALateCopy`, and `aLateCopyOfAChangeIsRefusedThoughItsConnectionHasNotClosedYet`.

**Cost.** A program that changes the topology over HTTP, from a file with no `version`, must read the version first. The command line always did.
