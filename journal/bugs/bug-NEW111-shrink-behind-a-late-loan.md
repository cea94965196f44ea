# NEW111. A shrink was refused because a loan that it did not need was late

Status: fixed

Found by a tester that was a model, on real processes, with slow disks in a cell where the query did not run.

**Cause.** A replacement first tries the cheapest place anywhere. That booking could wait for its loan until the query's time was up, so the shrink was never planned.

**Fix.** If the query could shrink, the first booking gets half of the time. The shrink is then always planned, and has time for a probe.

**Test.** `ResizeTest.aShrinkIsAdmittedThoughTheLoanForACheaperPlaceIsLate`.

**Run again.** The tester's script holds on real processes.

**Cost.** Each replacement is planned twice. One that could shrink stays where it is if a better place cannot be secured in 0.75 s.
