# RS2. A restore that was called off left other cells to stop, unreported

Status: fixed

Found by a model tester. One of two cells came back, which ended `--all-cells-lost`. The other came back later, and stopped when its grace ran out, while `status` showed no problem.

**Cause.** The command lifted only the marks of cells that answered at that moment.

**Fix.** `RestoreMarks` lifts them all after any refusal, and on a signal during the wait. A mark that a killed command leaves shows as the problem `grace_withheld`, a metric and an alert.

**Test.** `RestoreCalledOffIT` and `ArchiveGraceTest.aGraceThatIsWithheldIsAProblemUntilItIsLifted`.

**Cost.** A refusal after a finished wait means waiting again.
