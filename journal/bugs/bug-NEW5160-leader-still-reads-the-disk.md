# NEW5160. The leader's thread, and applying, still read the disk in some cases

Status: open

Rank 2. **Found by** reading, as what the fix of [WR2](bug-WR2-old-ids-stall-a-cell.md) leaves. It was not run on a cold disk.

- `ShrinkPlanner`, `AllowanceClaims`, `RunningQueries` and `HeldDecisions` read a live lease's decision from its segment, if that is no longer on the heap. Thousands of replacements of old leases in one batch would hold up renewals, by a read each.
- A follower searches a page for a new ID that a filter fails to rule out.
- A history that is still in RocksDB's tables, below level 5, is read as before.

A read that hangs now costs the lead after 3 s. Slow ones only add up.

**Cure to try.** Keep in each lease what those four need, or have `OldIds` fetch the decision too.

**Test.** `ArchivedIdsTest.aShrinkOfAnOldLeaseReadsNothingOnTheLeadersThread` is expected to fail.
