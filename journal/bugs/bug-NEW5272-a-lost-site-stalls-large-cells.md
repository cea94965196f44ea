# NEW5272. A lost site makes every large cell unpack all its leases at once

Status: fixed

**Found** in profiles at 300 sites, after a leader's loss and under the mix, where overloaded agents seemed to come and go. It took two thirds of the thread that applies the log.

[A leader's loss](../a-leaders-loss.md#1-a-new-leader-unpacked-every-lease-more-than-once) has the cause, the fix and the figures. It leaves [NEW5462](bug-NEW5462-a-round-leaves-members-out-of-down.md).

**Tests.** `GroupsTest.aLargeGroupIsLookedThroughOverSeveralSweepsAndNobodyHearsOfAFalseRecovery`, and `DownResourcesTest`.
