# W17. A slow leader kept the lead while its cell collapsed

Status: fixed

At 2,000 queries a second, the leader alone has syncs of 1 s, or 3% of a core. A third or less of the queries are decided, for as long as that lasts. `/health` is 200, and no problem is listed.

**Found by** a tester that was a model, on real processes.

**Cause.** `Fitness` reacts only to a standstill.

**Fix.** Four times a second, each replica notes whether its thread woke 20 ms late, or what it had logged by the last look is still not synced (`Pace`). A leader with 30 such looks among its last 40 hands the lead over,
if a majority of the replicas have 4 or fewer. It is not handed the lead back until it has recovered, nor for two minutes. That time doubles at each repeat, since it may be slow only under a leader's load.

**No churn on a busy machine.** Replicas that are equally slow are not on both sides of so wide a gap, and one long pause is one look. A replica that has made way does not count towards the next majority while it rests.

**A flaw in the first fix,** found by a model's reading. It tried the same successor every 3 s, and nothing is admitted during a handover. Now each failure doubles the wait, from 20 s, and the next replica is tried.

**Not chosen.** The length of the leader's queue cannot tell a slow leader from too much load, under which elections would only take more time.

**Tests.** `SlowVotesTest.aLeaderWhoseDiskAloneIsSlowMakesWay`, `PaceTest`. Both first cases were run again on real processes: one handover each, and every query of the last 20 s was decided in time.

**Cost.** The cell is slow for about 10 s first. Polls have two more fields, which 0.4.0 skips. The slow replica logs why it made way, and its `/health` stays 200, since it still serves as a follower.
