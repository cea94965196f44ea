# WR1. A leader whose look-up of an old ID hung on the disk kept the lead

Status: fixed

**Found by** a model tester, on real processes with a preloaded library that hangs reads. Every request got 503 for as long as it was watched, a lease ran out, and no `/health` named a cause.

**Cause.** `Fitness` knew two stalls, both of an index that stands short of its goal. A stuck leader's thread proposes nothing, so all was synced and applied, and Ratis's heartbeats went on.

**Fix.** `Fitness` watches the thread itself, whatever holds it up. It is a stall if the thread has neither begun a turn nor computed for 3 s, or has begun no turn for 30 s. The replica then gives up the lead, stands in no election, and says why in `/health`.

The first idea was 3 s without a turn. But a new leader of a large cell can compute for longer than that in one turn, and its successor would too, so the lead would go round for ever.

**Cost.** One read of the thread's CPU time, four times a second.

**Test.** `HalfAliveTest.aLeaderWhoseThreadIsBlockedMakesWayAndSaysWhy`.
