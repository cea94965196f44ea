# An interrupted configure left a revoked token at a host

Status: fixed

Found by a tester that was a model. After Ctrl-C, the next run gave no `copy` step for the hosts whose files the first had written.

**Cause.** The steps came from what this run wrote. The `stop`, `start` and `found` steps could be lost likewise, since the state was saved before they were printed.

**Fix.** The kit keeps a digest of each host's folder as of the last steps, and saves it and its state only after they are printed. It removes files by what is there, an interrupted first run can be repeated, and a new key is never left beside an old certificate. A kit of an earlier release lists every host once.

**Test.** `KitTest.theRunAfterAnInterruptedOneHasAllItsSteps`. Its case was run again on real processes, and holds.
