# W17. A slow leader keeps the lead, and reports itself healthy

Status: open

At 2,000 queries a second, the leader alone has syncs of 1 s, or 3% of a core. A third or less of the queries are decided, for as long as that lasts. `/health` is 200, and no problem is listed.

**Found by** a tester that was a model, on real processes.

**Cause.** `Fitness` reacts only to a standstill.

**Right.** It makes way for a follower. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts W17`. That script has not yet been seen to show it in its present form.
