# RS3. Adding an archive with configure stopped every replica at once

Status: fixed

Found by a model tester. With one of five machines dead, the cell then stayed down.

**Cause.** A restart was listed as a stop and a start, and all stops were printed first.

**Fix.** Restarts come last, one node at a time, with a new step `await` after each replica. The manual's loop ends if that fails. Replicas that are stopped already, as for a move of the archive, are started first, since none gets ready alone.

**Test.** `KitTest.anArchiveRestartsOnlyTheReplicasAndIsKeptByLaterRuns`, `ConfigureStepsIT` and `StepsTest`.

**Cost.** A copy of the older loop skips `await`, and must be replaced.
