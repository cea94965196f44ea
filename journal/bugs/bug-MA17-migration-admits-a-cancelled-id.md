# MA17. Migrating data from before level 4 can turn a cancelled ID into an admitted one

Status: open

**Found by** a model that read [the migration's design](../old-data-migrates-once.md). It takes data of 0.4.0 or earlier, a lease in doubt that met a lapse, and then an admission that lost a race and was cancelled, all since the last checkpoint.
That ID was answered as rejected, and now reads as admitted, with a cancelled lease.

**Cause.** The log holds commands, and not their effects. If the lease in doubt had lapsed, the admission fitted, and the cancellation ended its lease. If not, it was refused, and the cancellation rejected the ID. Both leave the same bytes, so no rule can give the old answer in both.

**A cure to try.** Answer 410 for such an ID, and name it in the log. That needs a durable mark, which is written while records of level 3 are applied, and which the history and the archive keep. It has not been built.

**Test.** `LedgerMigrationTest.anAdmissionThatWasRefusedAndThenCancelledIsNotKept` is expected to fail.
