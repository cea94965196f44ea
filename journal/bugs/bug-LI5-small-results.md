# Small batch results exhausted a node's memory

Status: fixed

Found by a tester that was a model. Batches of one waiting submit and 9,999 reads of 3.5 KB ran an agent out of memory.

**Cause.** Only results over 4 KiB were counted, each batch had 256 KiB besides, and single answers were not counted at all.

**Fix.** Every answer is counted until it has been written (`Unsent`), and a long one from its arrival at the node. Answers about leases have their own room, and callers share each room fairly. A client that takes no answer for 60 s is dropped.

**Test.** `OverloadTest.manyShortResultsAreBoundedTooAndLeaveRoomForRenewals`. Its case was run again on real processes, and holds.

Cost: a caller whose unsent short results pass 32 MiB gets 429 for the rest, though the operations have run. NDJSON batches give their room back as they go.
