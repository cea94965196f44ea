# KN28. Around an election, a stopped duplicate cancels the first run's query

Status: open

Two `run`s of one ID both wait. The leader dies, and the duplicate is stopped 0.15 to 0.6 s later. In 7 of 8 such pairs the first one's query was rejected as `cancelled`, so the job ran nowhere.

**Found by** a model's reading. A tester that was a model then showed it on real processes.

**Cause.** The new leader does not know the ID yet, so the duplicate's `Withdrawals` reads 404, takes the ID for its own, and cancels it. It is the rest of [CL16](bug-CL16-duplicate-cancels-the-first.md).

**Right.** A stopped caller cancels only its own query. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts KN28`. That script has not yet been seen to show it in its present form.
