# NEW2100. A late change with no version was applied if its connection was still open

Status: fixed

Found by a model's reading, as what [DV2](bug-DV2-late-change-undoes-a-later-one.md)'s first fix left. A proxy, or a network that heals, can deliver an abandoned `PUT /v1/topology` or move well before the end of its connection. It then undid later changes.

**Cause.** Such a request says nothing of when it was sent. Its bytes are those of a deliberate revert, so no node can tell the two apart.

**Fix.** A change or a move that states no version gets 428. The check of the caller's connection is gone. The command line always sent `base_version`, so a file under version control is applied as before.

**Not chosen.** A redirect to `?base_version=N` would be followed only by a caller that is still there. But `curl -f` takes a redirect for a success, so a script would change nothing and not know.

**Test.** `TopologyTest.aChangeThatStatesNoVersionIsRefusedSinceItMayBeALateCopy`.

**Cost.** A program that changes the topology over HTTP, from a file with no `version`, must read the version first.
