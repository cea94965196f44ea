# HO5. A waiting `run` that is killed and started again has the dead process admitted

Status: open

A `run` waits for a whole site, with `lease_s` 3600, and is killed. The same command is given again, and the site is freed. The second exits with 75, the job never runs, and the idle site is held for the hour.

**Found by** a tester that was a model, on real processes.

**Cause.** `QueryHandler` counts any submit under the ID as asking for the waiting query, also one that can only get 409.

**Right.** The second runs, or the dead one's query gets no room. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts HO5` shows it.
