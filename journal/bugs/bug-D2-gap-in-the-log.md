# A replica with a gap in its log led, and stopped the cell

Status: fixed

Found by a tester that was a model, on real processes. After a flipped bit in its first record, or the loss of its checkpoints, a replica said that it had caught up. Elected, it could apply nothing.

**Cause.** Only the log's end was compared with the others'. Nothing checked that the log went on from the checkpoint.

**Fix.** At a start `Inspection` reads every closed segment, and keeps only an unbroken run from the checkpoint. The rest is set aside, the folder loses its seal, and the replica catches up.
A backup refuses a log with a gap. A leader that applies nothing for 10 s makes way.

**Tests.** `InspectionTest.whatIsLeftOfALogGoesOnFromTheCheckpoint`, `DamageTest.aLogThatHasLostItsBeginningIsFilledAgain`. Without the fix the first fails, and the second hangs as Ratis closes.

**Rerun.** Both forms hold, once each.

**Cost.** A start reads the log twice, which is at most about 200 MB.
