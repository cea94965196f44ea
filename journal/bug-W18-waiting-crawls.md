# W18. With many queries waiting, the leader's code crawls

Status: open

A replay of `storm` in which each query may wait for its own duration was stopped after 17 minutes. With no waits it takes under 3. A live leader runs the same code.

**Found by** a tester that was a model, on real processes.

**Cause.** By stack samples, the time goes to `Holds.consider`.

**Right.** Waits cost no more than a few times the plain replay. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts W18`. That script has not yet been seen to show it in its present form.
