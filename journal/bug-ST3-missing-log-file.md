# ST3. A log file that goes missing at the leader kills the follower that needs it

Status: open

A follower is down, and a closed log file that a checkpoint covers is deleted at the running leader. The follower returns, never catches up, and runs out of memory after about 45 s. The leader has `/health` 200 and `replica_damaged` 0.

**Found by** a tester that was a model, on real processes.

**Cause.** `Scrub` checks only the files that are there, and not that they follow each other. Ratis starts a new appender some six times a second, and each leaves copies of entries in the follower's heap.

**Right.** The leader purges its log up to the checkpoint, and the follower copies that. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts ST3`. That script has not yet been seen to show it in its present form.
