# NEW2100. A late change with no version is applied if its connection is still open

Status: open

Found by reading, as what [DV2](bug-DV2-late-change-undoes-a-later-one.md)'s fix leaves. A proxy, or a network that heals, can deliver an abandoned `PUT /v1/topology` or move well before the end of its connection. It then undoes later changes.

**Cause.** Such a request says nothing of when it was sent. The command line always sends `base_version`, and is safe.

**Tried.** Answering 428 to a change or move with no version was built, in 699e4fa0, and cures it. It was taken out again, because it breaks the callers that follow 0.4.0's manual.
No rule that keeps them working can be complete: the late copy has the very bytes of a deliberate revert.

**Test.** `TopologyTest.aLateCopyOfAChangeIsDroppedThoughItsConnectionHasNotClosedYet`, an expected failure.
