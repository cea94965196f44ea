# NEW2100. A late change with no version is applied if its connection is still open

Status: open

Found by reading, as what [DV2](bug-DV2-late-change-undoes-a-later-one.md)'s fix leaves. A proxy, or a network that heals, can deliver an abandoned `PUT /v1/topology` or move well before the end of its connection. It then undoes later changes.

**Cause.** Such a request says nothing of when it was sent. The command line always sends `base_version`, and is safe.

**Left to try.** Demand a version over HTTP, which is a breaking change.

**Test.** `TopologyTest.aLateCopyOfAChangeIsDroppedThoughItsConnectionHasNotClosedYet`, an expected failure.
