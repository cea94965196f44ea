# W2. A cell with a long history could never refill a replica

Status: fixed

Found by a tester that was a model, on real processes, with a history cut into 175,000 tables. An emptied replica stayed at "0 of 0 MB". Each checkpoint adds a table, so a cell has that many after
an estimated 26 days at 5,000 decisions a second.

**Cause.** One gRPC message listed every file of the checkpoint, and gRPC takes 4 MiB.

**Fix.** The listing has pages of 10,000 files. It is the same call with more fields, so neither side has to find out the other's release. The last release asks with no limit and gets everything. It also answers with
everything, which this release takes at any size, if it comes within 5 s. As an asker it keeps its 4 MiB, so such a replica must be upgraded before it can be refilled.

A higher limit alone would only have moved the wall to the call's deadline. Merging tables would remove the growth, but that belongs to a new format of the history.

**Tests.** `ListingTest`, which has both releases' forms of the call.

**Rerun,** once, on real processes and a very busy machine: an emptied replica refilled from 175,009 files in 299 s. With a small history, a replica of this release refilled from one of the last, and the reverse.

## What else grows

The rest of the product was searched by reading: each message between nodes, each stored file, each limit on a size, and each deadline of the refill.

These would have met a limit or a deadline, and are fixed:

| what | the limit | now | test |
| --- | --- | --- | --- |
| Answering a listing read the whole folder, under a lock that is held while an old checkpoint is deleted. | 5 s for the call | It takes no such lock, and keeps the list for the next page or attempt. | `ListingTest`, for the list's upkeep. No test waits out the deadline. |
| A copy checked the files that it held before it asked for the new ones. | The source drops a checkpoint that nobody has read for 30 s. | Listing pins the checkpoint, and missing files come first. | `ResumeTest` |
| A checkpoint's ledger and running queries were each encoded into one array. | 2 GiB, and heap for two more copies | Both are streamed. | `CheckedFileTest` |
| The scrub listed the folder again for each file. | None, but a pass over 175,000 files would take weeks. | One listing serves many files. | `ScrubTest` |
| A copy waited one round trip for each file. | None, but that is five hours for 175,000 files at 100 ms. | Its window spans files. | `ResumeTest`, for its results only |

These only get slower or larger:

- Each checkpoint links, lists and syncs every table, and copies RocksDB's list of them. It took up to 54 s at 175,000. The log grows meanwhile.
- A start, a repair, a backup and the installing of a copy each link every table. A backup and a repair copy the whole history.
- A copy holds each source's list of files on the heap, and a source its own.
- A start replays up to 16 bytes of log for each byte of the ledger. With a million leases, a replica took 79 s to rejoin. The Kubernetes manifests allow a start 30 minutes. A local cluster's `up` gives up after three.
- `usage` sums a lost index again from the first event. It answers 503 meanwhile, and goes on where it was.
- A checkpoint stores one line for each term. Replicas tell each other of only 64.
- Gossip and `/v1/capacity` grow with the topology, which has limits of its own, and not with age.

Events, lists of queries and usage reports were paged already. The last day's activity has at most 2,000 ended incidents, and 500 tenants beyond those of the topology.
