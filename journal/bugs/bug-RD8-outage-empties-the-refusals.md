# RD8. After an outage, the list of refusals was empty

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** Every node was paused for 70 s, and the replicas woke first. Ten refusals of two minutes before were no longer listed, and the counts of `/v1/activity` were gone.

**Cause.** The new leader misdated one event, and corrected that later. `Activity` then dropped the whole day, since it could not take its slots apart.

**Fix.** A correction covers all the events between two breaks in the dates, so `TenantDay` keeps its counts apart at each break, and moves a corrected stretch by whole slots. Nothing is dropped. The list goes by corrected dates. The stored form is the same.

**Test.** `ActivityTest.aCorrectionAfterAnOutageLosesNoRefusalAndMovesOnlyTheMisdated` and `countsMoveToTheirTrueDates`, which replaces a test that asserted the loss.

**What else was weighed.** Counting again from the history is exact, but would read the disk while the log is applied, for as long as the doubt lasted. At first a checkpoint did not keep stretches apart: [NEW5182](bug-NEW5182-restart-in-doubt-keeps-wrong-slots.md).
