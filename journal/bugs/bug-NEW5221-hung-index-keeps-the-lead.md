# NEW5221. A leader whose reads of the index hang still leads on, and answers no older ID

Status: fixed

Rank 2: a hang. It was found by a tester that was a model, on real processes with a preloaded library that hangs reads. It is what the fix of [WR2](bug-WR2-old-ids-stall-a-cell.md) leaves of [WR1](bug-WR1-blocked-leader-leads-on.md).

**The promise.** A retry with the same ID returns its decision (the brief), and three replicas serve with one down. A stuck leader hands over (storage.md), and the changelog says that one which hung on a read of its disk no longer keeps the lead.

**To repeat it.**

1. In a cell of three, decide an ID and admit a long query. Log 40 MB, so that a checkpoint writes the index.
2. Hang the leader's reads of its index files, as on a bad sector. The followers are sound.
3. Retry the old ID, read it, and shrink the running query with `replaces`.

All three get 503 for as long as it was watched, over 60 s. New IDs are decided. The leader keeps the lead, its `/health` says `ready`, and `/v1/capacity` lists no problem. With `CONTROL=1` no read hangs, and all three get 200 at once.

**Cause.** The read now hangs on the one thread of `OldIds`, and `Fitness` watches only the leader's thread, which goes on turning. Every later request about an ID that is on the disk queues behind that read, also a replacement of a live lease.
`RecordReader` looks at a task's age only when its thread takes it, so the 429 "after 5 s in its queue" (storage.md) never comes either.
WR1's own script passes, since it asks only whether a new ID is decided.

Only read: the hung thread holds `IdIndex`'s read lock, so the stall may be noticed at the next checkpoint, up to 32 MiB of log later. The readers of segments are not watched either.

**Fix.** `Fitness` also watches the two threads that read the history for the leader. A read that has not ended in 3 s is a stall, so the lead moves.

**Test.** `ColdIndexTest.aLeaderWhoseReadOfTheIndexHangsMakesWay`.
