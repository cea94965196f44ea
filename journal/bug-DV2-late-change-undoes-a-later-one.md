# DV2. A change with no version, left in a paused node, undid a later one

Status: fixed

Found by a tester that was a model, on real processes. A `PUT /v1/topology` lay in a paused agent. Its caller hung up, repeated it elsewhere, and then lowered a quota. The agent woke, and raised the quota again. A move did the same.

**Cause.** The node took as the base whichever version was in force when it got to the request.

**Fix.** A change must state its version. The first fix only made sure that the caller was still connected, which left [NEW2100](bug-NEW2100-late-change-behind-a-proxy.md). That entry has the cost.

**Test.** `TopologyTest.aChangeThatStatesNoVersionIsRefusedSinceItMayBeALateCopy`.
