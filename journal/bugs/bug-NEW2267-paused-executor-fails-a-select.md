# NEW2267. A paused executor failed a SELECT whose lease was held

Status: fixed

A tester that was a model found it on real processes. [NEW2054](bug-NEW2054-pause-doubles-an-append.md)'s fix had caused it. After a pause of 31 s, the statement said that it had lost its lease.

**Cause.** On waking, the executor kills its tasks on the old promise. That counted as the lease's loss, so that no task could write twice.

**Fix.** A stage's tasks write only scratch files, so they run again. A write or an RDD's job still stops, and its error now names the executor as a possible cause.

**Test.** `TaskWatchTest.aTaskThatWritesOnlyScratchFilesIsRunAgainAfterItsExecutorHasStoppedIt`.
