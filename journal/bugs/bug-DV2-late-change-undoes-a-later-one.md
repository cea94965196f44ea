# DV2. A change with no version, left in a paused node, undid a later one

Status: fixed

Found by a tester that was a model, on real processes. A `PUT /v1/topology` lay in a paused agent. Its caller hung up, repeated it elsewhere, and then lowered a quota. The agent woke, and raised the quota again. A move did the same.

**Cause.** The node took as the base whichever version was in force when it got to the request.

**Fix.** The node first reads the version, and then makes sure that the caller is still connected. So the base was in force while the request was open, and the leader refuses any other. The request and the end of its connection are read one after the other, so the check waits for the event loop to look at its sockets again.

**Not chosen.** Demanding a version would remove the whole kind, but breaks every caller that keeps its file under version control. Refusing a topology that was once in force breaks their reverts.

**Test.** `TopologyTest.aChangeWithNoVersionIsDroppedOnceItsCallerHasLeft`.

**Cost.** 20 ms for such a change.

**What remains.** [NEW2100](bug-NEW2100-late-change-behind-a-proxy.md).
