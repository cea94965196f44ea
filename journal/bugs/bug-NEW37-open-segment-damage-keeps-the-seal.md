# Damage in the open segment kept the seal

Status: fixed

Found by a tester that was a model, on real processes. One bit flipped in the newest file of a log, a second replica was replaced, and the third had fallen behind. The cell served without an admission.

**Cause.** Ratis ends the log at the first bad record, as after a torn write. Nothing said how long the log should be, so damage, a cut file and a missing segment all passed.

**Fix.** The [seal](bug-OP16-emptied-folder-counts-as-sound.md) holds the last synced index. It is written before a follower acknowledges and before any replica applies, and lowered before the log is cut. A start that finds a
shorter log removes the seal, and keeps a copy of the segment.

That index is synced only each second, so a power loss can leave it behind. A bad record beyond it is then either torn or damaged, and nothing can tell which. Such a folder counts as sound only while no other is
unsealed. So a plain power failure stops nothing, and one beside a lost disk waits. The kernel's boot ID tells a power loss from a kill, after which the index is exact.

| option | why not |
| --- | --- |
| A bad record with whole ones after it is damage | It misses the last record, a zeroed tail and a missing file. A power loss may also keep later pages and lose earlier ones. |
| Sync the index before each acknowledgement | It doubles the syncs on a commit's path. It would only add a disk that cleanly drops its last second of synced writes at a power loss, which is [a rollback](bug-OP18-old-disk-beside-an-empty-one.md). |

**Tests.** `UnsoundFolderTest.norIsOneWithAFlippedBitInItsNewestRecords`, `InspectionTest`, and `AppendGateTest.theSealCoversWhatIsAcknowledgedAndNothingThatIsBeingReplaced`. No real power was cut: a test edits the boot ID.

**Rerun.** It holds: the cell waits.

**Cost.** One small unsynced write for each sync of the log. A power loss that tears one log and destroys another disk needs the override.
