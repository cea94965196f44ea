# NEW3931. A replica that stopped at once gave a wrong reason for it

Status: fixed

**Found by** `FoundingTest.aBackupOfAnotherClusterThatWasFoundedAlikeIsRefused`, once, on a busy machine. The start failed with a `RejectedExecutionException`, where the replica should have said that its data is of another cluster. Nothing was lost.

**Cause.** An engine's first chore can stop the replica, or have the engine replaced. Either could close the parts while the start was still setting them going.

**Cure.** `Replica.startParts` holds the lock of `close`, and `Consensus.start` that of a replacement. My first cure had only the second, and the failure moved to the next part.
With a pause of 300 ms planted after each chore is handed out, that test fails without the locks and passes with them. No committed test forces the race.
