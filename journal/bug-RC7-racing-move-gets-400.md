# RC7. A move that raced with another change got 400 for a field that it had not sent

Status: fixed

Found by a tester that was a model, on real processes.

**Cause.** The node filled in `base_version`, and passed on the leader's refusal of it.

**Fix.** The node no longer fills it in: since [NEW2100](bug-NEW2100-late-change-behind-a-proxy.md), the caller must send it.

**Test.** `TopologyTest.aChangeThatStatesNoVersionIsRefusedSinceItMayBeALateCopy`.
