# NEW5161. Several tests time out on an overloaded machine, with no proved cause

Status: open

Rank 3. They failed while 140 to 400 threads were runnable on 32 cores, and no log shows more than the wait that ran out.

| test | seen | the likely cause, by reading |
| --- | --- | --- |
| `OverloadTest.manyShortResultsAreBoundedTooAndLeaveRoomForRenewals` | 4 times | It waits for all 10,000 reads to reach the leader, and a slow node sheds some. |
| `RigidWorkApiTest` | twice | Rigid work is stopped for good by a gap of 2 s in its speeds, which is MA31. |
| `HalfAliveTest.aLeaderWhoseThreadIsBlockedMakesWayAndSaysWhy` | 2 of 10 runs on two starved cores | In one the cell decided nothing from its start, and `ColdIndexTest` failed beside it. In the other, another obstacle may have hidden the stall. |
| `TopologyIT`, `TwinTest`, `ReplicationTest`, `LateVolumesTest` | once each | None is known. |

**To try.** Run each on cores that other work keeps busy, and keep the nodes' logs.
