# A pause during a refill left a voter out

Status: fixed

Found by a tester that was a model, on real processes, in 3 of 3 runs. A refilled replica led. Before the next checkpoint, a second was emptied, and was paused for 25 s as it installed its copy. It then stayed out, and said that every checkpoint "is too old".
With the third replica killed, the cell stopped. It is the lead that [NEW150](bug-NEW150-newcomer-cannot-refill.md) left untried.

**Cause.** That of [NEW95](bug-NEW95-restored-cell-does-not-grow.md). The leader sent its notice again, by reading because the answer came too late. The replica had then committed just one entry less than the leader's first, and wanted a later checkpoint.
The tester saw that outlast an election. Why the next leader sent a notice too was not traced.

**Fix.** NEW95's, which was written before this was reported.

**Tests.** NEW95's, which reach the same state by a restore. No test loses the answer itself.

**Rerun.** It holds in 3 of 3: the replica rejoins 1 s after the pause. Each time it logged "too old" first, so the notice did come again.
