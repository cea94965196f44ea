# NEW2494. A replica that fails to apply an entry can spin instead of closing

Status: fixed

A developer that was a model found it when the fourth of ten runs of `OldCheckpointReadingTest` on two cores hung. It was not seen on real processes.

**Cause.** The replica reported the fault, which began its close, and then threw the fault into Ratis. If the close got there first, it waited for Ratis's updater to apply the rest of the log.
The updater had stopped applying, found the server already closing, and looped.

**Fix.** Only one of them begins to close. If the fault is first, the close waits until Ratis has closed the machine. If the close is first, the fault is reported and not thrown, and the rest of the log is skipped.

**What lost,** by argument. Never to throw would leave Ratis running beside a ledger that has stopped.

**Test.** `OldDataTest.aReplicaClosesThoughTheCloseOvertakesItsFailureToApply`, which failed without the fix. The other order has no test of its own.

**Cost.** None.
