# Storing decisions for ever

This design now serves only below feature level 3. [Segments](segments.md) replaced it.

## The problem

Every new ID must be looked up among all earlier ones, twice on the leader, at 30,000 a second. The heap must not grow
with the history, and a restart must not read it.

## The design

- **Two RocksDB tables.** Events are keyed by seq, so they arrive in order and compaction need not rewrite them. The
  index maps an ID to 8 bytes, so the table that is rewritten is small. A release appends one byte through a merge, with
  no read.
- **One value for each event.** Pages of events would share Smile's field names, but after a restart each live lease is
  looked up once, and would decode a whole page. I did not build pages.
- **No write-ahead log, and no trust in the working copy.** Each start links the latest checkpoint's files into a fresh
  folder and replays Raft's log. So the history is always exactly what the saved ledger has seen, and replay need not be
  idempotent.
- **A writer thread.** Applying only puts the decision into a map. Encoding, writing and checkpoints happen behind it.
  Ratis takes snapshots on the apply thread, so there `takeSnapshot` only says how far the log may be purged.

## Measured

`HistoryBenchmark`, 30 million admissions and their releases, with scattered IDs and a checkpoint every 60,000, on a
32-core machine whose load average was 17 to 50:

| decisions so far | decisions a second | look up a new ID | look up an old ID | live heap | resident |
| --- | --- | --- | --- | --- | --- |
| 3 million | 72,679 | 7.5 µs | 120 µs | 10 MB | 810 MiB |
| 12 million | 71,680 | 11.3 µs | 89 µs | 10 MB | 892 MiB |
| 21 million | 73,018 | 15.0 µs | 78 µs | 10 MB | 899 MiB |
| 30 million | 66,876 | 15.9 µs | 113 µs | 13 MB | 916 MiB |

Resident memory includes a heap of up to 512 MiB. Memory is flat, and the rate nearly so. A new ID's look-up doubled; I
did not find out how much of that is more levels, and how much the busier machine. Reopening took 0.04 s. A decision and
its release took 144 bytes, which flatters it: the benchmark's queries differ only in ID and cost.

## What went wrong

- **A log that ends before its checkpoint.** I had read that Ratis drops such a log. It purges only closed segments, so
  the replica refused every entry with "gap between entries", for good. The test of torn logs passed until I gave it
  checkpoints. A crash during a checkpoint's installation leaves the same state. `StaleLog` now drops the log first.
- **Ratis syncs neither a received checkpoint nor any folder.** I found both in its source; killing a process cannot
  show them. The state machine's `pause` and `flush` hooks now sync them.
- **Ratis drops its log before the new checkpoint is loaded.** In between, it would vote by the old checkpoint's
  position. My first fix read the folder on demand, and a test caught it in the middle of Ratis's rename.
- **RocksDB and gRPC each unpack a native library into the temporary folder.** The first now goes into the data folder
  and is deleted once loaded, and the second is off. After four `kill -9`, the temporary folder was empty.

## A full disk

With the leader's folder on a 40 MB tmpfs that was then filled, the leader exited with its message, and the other two
went on. All 60,000 acknowledged decisions were there afterwards. Started on the full disk, it exited again; with space
freed, it caught up.

Ratis ignores an error while it closes a full segment, and I first took that to mean that a failed write could be
acknowledged. It cannot in 3.3.0. The log's thread syncs whenever its next task is not a write, so a segment's last entry
gets an ordinary sync, whose failure stops the replica. The closing then only trims padding. No guard is needed, and
`SegmentRollTest` holds later versions of Ratis to that order.

## Checkpoints

A checkpoint is taken every 32 MiB of log, or less often when very many leases are live.

## Memory beside the heap

Beside its heap, a replica takes about 120 MB for the JVM, RocksDB's buffers for the sums of `usage`, and 3 B of page cache for each decision in its [history](../docs/storage.md#the-history).
Until an upgraded cell has migrated its history, RocksDB takes about 220 MB, and 150 MB more in a burst. `python3 testing/benchmarks/resident_memory.py` sends 750 queries a second and checks that resident memory levels off. The figures are from four cores of a shared Xeon.
