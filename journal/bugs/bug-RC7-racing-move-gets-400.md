# RC7. A move that raced with another change got 400 for a field that it had not sent

Status: fixed

Found by a tester that was a model, on real processes.

**Cause.** The node filled in `base_version`, and passed on the leader's refusal of it.

**Fix.** That refusal becomes 503, which clients repeat.

**Test.** `TopologyTest.aMoveWithNoVersionThatAnotherChangeOvertakesMayBeRepeated`.
