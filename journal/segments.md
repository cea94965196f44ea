# A packed log, and the history in segments

## The problem

A profile of five replicas put about 108 of a decision's 350 µs of CPU in the history and the look-up of its ID. Each replica decoded an entry from Smile, encoded its events again, and put
them into RocksDB as three or four keys. And a cell could not grow old: each checkpoint added a table and linked all the earlier ones, so after 175,000 of them a checkpoint took most of a minute
([W2](bugs/bug-W2-old-cell-cannot-refill.md)). An archive also needs large files that never change, and that say whose they are.

[The manual](../docs/storage.md#the-history) describes the result.

## The packed entry

| option | verdict |
| --- | --- |
| A layout written by hand, as on the wire | Queries keep gaining fields. One that is forgotten is lost in silence. Not built. |
| **A layout derived from the records by reflection** | Built. A new field needs no code. A test fills every field by reflection too, and another holds their order. |
| Sites as numbers of the topology | A segment could not be read alone. Not built. |
| **A pool of texts for each 16 KiB of a batch** | Built. A pool for the whole batch would make one old decision cost a read of megabytes. At a low rate a batch holds one decision, and the pool then saves little. |
| Compressing each page | Not built. It needs one more native library, or the JDK's slow Deflate. It is the next step if bytes matter. So labels that are long and repetitive now take more disk than under RocksDB's LZ4. |

## Events, and not the log itself

An event is not an entry: the ledger refuses some entries, and makes expiries that no entry holds. A segment of plain entries could be read only by replaying it on a ledger. So a segment holds events, and copies each query and decision
from the entry's bytes with its page's pool. Only a release and a few small fields are packed again.

Segments are cut by size alone, so a cell's replicas seal the same files. A repair or refill then copies only those that it lacks. Nothing rests on that: a file's name holds its checksum.

## Where the files live

| option | verdict |
| --- | --- |
| Link every segment into each checkpoint, as the tables were | It needs no new code, but a checkpoint would still cost a link and a sync for each file. |
| **One shared folder, and a list in each checkpoint** | Built. A file is synced and renamed into the folder before the checkpoint that names it, and deleted once none does. |
| Truncate the unsealed segment at a start | Checkpoints and running backups link to that file. It is copied instead, which is at most 64 MiB. |

The list is not in the checkpoint's manifest. Release 0.3.0 would find those files missing from the folder, call the checkpoint damaged, and set it aside before it saw the feature level.

## The index

| option | verdict |
| --- | --- |
| RocksDB behind a Bloom filter on the heap, as in commit a727598 | That filter fills up, and is rebuilt by a scan at each start. |
| Sorted runs of 64-bit hashes | Each hit must read the event to compare the ID. A query can be large, and reading those while applying was [LI1](bugs/bug-LI1-reads-poison-the-log.md). Not built. |
| **Sorted runs of 127 bits of SHA-256, each with a filter that is mapped into memory** | Built, at 27 B for a decision. The index alone says whether an ID is decided, and how it ended. |
| The leader states that its IDs are new, and followers do not look | Not built. It gives up the ledger's own check that a first decision wins, and lets a follower's filters go cold before it leads. The archive will need it for archived IDs. |

So applying still can read the disk: for a filter that is not in the page cache, and for the rare new ID that passes one.

A flipped bit in a plain filter would say that a decided ID is new. Each cache line of ours has a word that checks it, and a bad line passes every ID on to the pages, which have checksums.
All checksums within a file are salted with the cell's generation, so no block of a twin's file passes.

For the archive, a run can be cut down to about 8 B an ID without reading any segment, since its keys are sorted hashes.

## Migration

The tables are frozen when the level rises, and answer until their last event is copied. Each copy is decoded and compared with its original first, since all replicas delete their tables at about the same time.
For the same reason, a failure of the migration stops no replica, and its last checkpoint never replaces one at the same position: that takes two renames, and a blackout between them would leave no checkpoint anywhere.

My first check for holes required a run to begin just after the tables. The migration's test showed the race: the last migrated run can be merged with later ones before the tables are dropped, and that checkpoint stopped the replica.

## Measured

`testing/benchmarks/run ledger.FollowerCost FOLDER 3 8000 LEVEL IDS` times one follower from the log's bytes on, without Raft, with 100 of `day`'s decisions in a batch. Both levels ran on this code, alternately, three times each,
on an idle virtual machine of 32 EPYC cores, with `-Xms3g -Xmn2g`. Times are of the third million, for a decision with its release, as median and range.

| | level 2, short IDs | level 3, short IDs | level 2, UUIDs | level 3, UUIDs |
| --- | --- | --- | --- | --- |
| CPU in all, µs | 32.8 (30.9 to 35.0) | 10.4 (10.3 to 11.5) | 37.7 (34.1 to 39.1) | 10.2 (9.9 to 12.1) |
| decoding, looking up and applying | 12.6 | 6.8 | 15.0 | 6.6 |
| writing | 9.9 | 3.0 | 10.4 | 2.4 |
| flushing, merging and checkpoints | 9.0 | 0.5 | 11.3 | 0.6 |
| bytes of log | 418 | 180 | 488 | 227 |
| bytes written in all | 757 | 417 | 1,091 | 512 |
| bytes kept | 267 | 211 | 354 | 257 |
| a checkpoint, ms | 319 | 67 | 251 | 72 |
| reading an old decision, µs | 79 | 43 | 69 | 42 |
| opening the history, ms | 120 | 140 | 127 | 174 |

**The aims were missed:** 130 to 150 B of log, 400 B written, and 2 µs for the history on each replica. Writing and merging alone take 3 to 3.5. By samples of a profile, a look-up takes about a fifth of the thread that applies, most of it in the filters' cache misses.
The packed entry was not timed apart from the segments. Its gain is the row of log bytes, and a part of the row of decoding.

Each time the history grows sixfold, its keys are merged once more, which adds 27 B of writes for a decision.

Age still costs something: each checkpoint rewrites the list of files, and a start asks for each file's length. With a history cut into 175,000 tiny segments, which full ones would reach at 11 TB, a cell restarted in 17 s and refilled a replica in 335 s.
That was one run, on four cores of a machine with a load average of 50 to 85.

A live lease still holds its query and decision as objects, so its heap has not shrunk. Holding the packed bytes would mean a decoding at each renewal and release, unless followers stop making outcomes. [That was done later](applying.md).
