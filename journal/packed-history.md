# What a decision costs each replica

## The problem

Five replicas each spent about 28 µs on a decision and its release, which was the largest part of the cell's CPU. A profile of a follower showed the same
bytes decoded from Smile, encoded again, and put into RocksDB as three or four keys. A microbenchmark then showed two costs that grow with the history: looking
up each new ID, and compacting the index.

By my reckoning the floor is about 3.5 µs. A decision is 400 bytes. Ten copies of them take 0.4 µs, Ratis's checksum 0.3, LZ4 0.6 and parsing 0.5. Some eight
misses of the cache take 0.8, and an index 1. The aim was 10 µs with Raft, and under 5 µs on any one thread.

## The design

- **The leader packs a decision once.** The history stores the log's bytes, many events to a value. Nothing is migrated: a value's first byte says which form it has,
  and a page's key is its last seq, so a seek finds either. The history packs only what came from a packed batch, so it needs no feature level of its own.
- **A follower makes no outcomes.** `Ledger.follow` checks all that `apply` does. A live lease's query stays as one array, and a new leader decodes it on first use.
  Keeping only its seq was not built: after a failover each first renewal would read the disk, on the thread that applies.
- **An ID goes into the index once, in a sorted bulk.** It waits on the heap until it is rejected or released, and then for at most a second's batches. A checkpoint adds
  the live ones, so the index on disk is as it always was, and the last release can read it.
- **One Bloom filter in front of RocksDB.** It is derived, so it is neither stored nor copied.
- **Checkpoints wait up to 3 s at the peak,** and the index's first level is as large as eight of their flushes.
- **Running queries are an array with gaps.** Removing from the skip list had been 15% of the thread that applies.

## Measured

`testing/benchmarks/run ledger.FollowerCost FOLDER 4 8000 300000 random` times a follower from the log's bytes on, without Raft. The rows before this work have a checkpoint every
62,500 decisions, as 32 MiB gave. Each row is one run, by the mean of its second to fourth million, in microseconds of CPU for a decision with its release.
The 32-core EPYC had a load average of 60 to 300, which inflates every figure by an unknown amount. The JVM had a replica's options, and `-Xms3g -Xmn2g`.

| design | in all | applying | encoding and writing | flushes and compactions |
| --- | --- | --- | --- | --- |
| before, random IDs | 40.8 | 17.4 | 14.3 | 7.7 |
| now | 14.4 | 6.4 | 4.5 | 2.7 |
| now, but Smile in the log and one value for each event | 20.6 | 7.4 | 9.1 | 2.8 |
| now, but no filter | 19.7 | 11.7 | 4.3 | 2.8 |
| now, but each batch indexed at once | 20.5 | 6.9 | 8.6 | 3.0 |
| now, but a checkpoint every 62,500 | 17.0 | 6.9 | 4.5 | 4.0 |
| now, but the old settings of compaction | 15.9 | 6.3 | 4.6 | 4.1 |
| now, but with outcomes, and live queries as objects | 15.1 | 6.2 | 4.4 | 3.3 |
| before, IDs that count up | 42.7 | 17.4 | 14.1 | 9.6 |
| now, IDs that count up | 13.6 | 6.7 | 3.9 | 2.2 |

Two more runs of the present design gave 14.2 and 14.1, and one more of the old 41.0. The gain of `follow` is within the noise with 8,000 live leases. It is kept for
the collector's sake with many more, which was not measured, and because a follower no longer reads the disk for each `GET`.

The log shrank from 489 to 399 bytes for each decision. At a load average of 100, one million of an early version took 10.2 µs, of which 4.7 were applying.

In a whole cell at 33,000 decisions a second, on the same busy machine, a follower took 4.8 µs to apply, 1.8 to write, 1.0 to flush and 5.7 in Ratis and gRPC. So **the aim of
10 µs is not shown,** nor that applying keeps up with 200,000 a second. Ratis's part is mostly the hops of each batch between threads, which a higher rate spreads over more decisions.

## What it costs

- **Reading an old decision is slower.** `HistoryBenchmark` at 3 and 6 million gave 58 and 74 µs, against 51 and 36. A profiled run gave 132 and 109. Most likely the iterator, in place of a get, and the further files of level 0 cost that.
  A new ID took 0.7 and 1.2 µs, against 3.1 and 4.8, and each event of a page 0.6 and 0.8, against 2.0 and 1.3.
- **The filter has a limit,** of an eighth of the heap's. With 4 GB it lasts for a month at 100 decisions a second, but only 40 minutes at 100,000. Beyond it a replica
  tends to the row "no filter". After a start it is in that row too, while a background thread reads the whole index.
- **At the peak, the log on disk is up to four times as long,** 768 MiB, and a restart replays up to 128 MiB. A follower can in turn be away for longer without a refill.
- The benchmark's live heap rose from 14 to 28 MB, and stays flat.

## What lost

- **Universal compaction** cost 1.2 µs for each decision over ten million random IDs, against 3.7 for levels with a base of 48 MiB. But it rewrites the whole index at once from time to time. That undoes a refill's
  progress, needs the space twice, and could not be tried at a billion IDs. It was only a setting, so no commit has it.
- **An index of our own,** as sorted runs of hashes, should save about 4 µs with random IDs. It would need its own filters, checksums and merging, beside the old index. It was not built.
- **Gathering batches for 6 ms at a busy cell** could not be judged: the busy machine's batches held about 130 decisions with it and without.
- **Carrying a query's bytes from the first node** would save part of the leader's 2 µs of packing, once. It was not built.

## Checked

Old and new replicas of one cell refilled from each other in both directions at level 1, with 1.9 million decisions. Old nodes alone then served and passed the audit on
what new ones had written. After the rise to level 2 came one more refill, and a clean audit of both forms.

`InboundFilter.appendInTurn` was suspected of costing throughput. It only orders the replies, and took 4 of 748 samples of two followers' gRPC threads.

[The slow refill](fault-tests.md#what-it-found) is still not traced. Two attempts to repeat it ran on a starved machine, and were slow before the disk was emptied. My guess is that the
refill filled a narrow emulated link, on which all control traffic shares one queue.
