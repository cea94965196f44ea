# Damage in the open segment keeps the seal

Status: open

If a bit flips in the newest file of one replica's log, a second replica is replaced by an empty one, the third had fallen behind, and every node has restarted, the cell serves without the decisions from that bit on.

Found by a tester that was a model, on real processes, as it tried to break [the seal](bug-OP16-emptied-folder-counts-as-sound.md).

**Cause.** `Inspection` passes the open segment, and Ratis ends the log at the first bad record, as after a torn write.

**Not tried.** A bad record with whole ones after it could count as damage. But a power loss may also keep later unsynced pages and lose earlier ones, and unsealing on that would stop a cell after a plain
power failure. There was no time to do that safely.

**Test.** `InspectionTest.damageBeforeWholeRecordsOfTheOpenSegmentBreaksTheSeal`, as an expected failure.
