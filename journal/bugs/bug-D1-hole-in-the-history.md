# One flipped bit in a checkpoint lost decisions

Status: fixed

Found by a tester that was a model, on real processes. With one bit of a stopped replica's `MANIFEST` flipped, it led, 551 decided IDs got 404, and one was admitted again. The next checkpoint signed the hole, a backup accepted it, and a refill copied it.

**Cause.** A checkpoint was opened unchecked, and RocksDB takes a damaged last record for a torn write. The scrub came too late.

**Fix.** `Inspection` checks a folder before anything opens it. `HistoryCheck` proves that the tables of events cover 1 to the ledger's last with no hole, and that the index knows the last decision.
It runs at a start, before a checkpoint is signed, on each copy, and in each backup, so it also finds a hole in the events that the last release has signed. A damaged checkpoint is set aside, and the
replica starts from the one before or from the others. A leader whose scrub finds damage hands over.

Tables are not read whole at a start: RocksDB checks each block as it reads it. A hole that the last release signed in the middle of the index alone is not found.

I first made any failure of the check at signing fatal. A flipped bit in a table then ended a replica that used to repair itself, so that case is left to the scrub.

**Tests.** `InspectionTest`, `DamageTest.aCheckpointWhoseListOfTablesIsCutShortIsNotOpened` and `aLeaderWhoseDamageLastsMakesWay`.

**Rerun.** It holds, once with a flipped bit and once with a cut file in a restored backup.

**Cost.** Each checkpoint is opened once more, read-only, in the background. A start decodes the ledger twice.
