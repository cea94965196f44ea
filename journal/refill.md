# Refilling a follower

## The problem

A follower that is behind the leader's log needs the whole history. The release used Ratis's own transfer, and was tested with
1.6 million events. At one day of usual traffic, 1 GB, with 768 MB heaps, each leader in turn ran out of heap. Ratis keeps every
piece in a timer task for the whole timeout, so the heap holds whatever can be sent in 8 s. Every failure began from zero and left its
files behind. Its MD5 is taken from the bytes as they are read, so a flipped bit at the source was copied and blessed.

## Options

Only the last was built. The others fell on reading Ratis 3.3.0's source.

| option | why not |
| --- | --- |
| A shorter timeout, so that fewer pieces are held | It bounds nothing on a fast link, and a slow one then never finishes. No resuming, no checksums. |
| The leader pushes the tables by a call of ours, and then Ratis sends a tiny snapshot | A change of leader starts over, since no two replicas have the same files. And a released follower that got the tiny snapshot would move an empty folder over its checkpoint and drop its log. |
| The follower fetches, and then restarts its Ratis server | It would go through the restart rule again, for nothing. |
| Ratis's notification mode, with the fetch inside its callback | Ratis remembers the notice's index until the callback ends, and asserts that later notices are not lower. A new leader with a longer log breaks that for good. |
| **Notification mode, but Ratis hears of a notice only once the copy is whole** | Chosen. `CheckpointKeeper` answers "in progress" by itself. |

One trap in answering notices ourselves: "I have it already" sets the leader's match index. Said to a deposed leader, that could commit
an entry that the follower does not hold. So it is said only to the leader of the follower's own term.

The cost: a released replica and a new one cannot refill each other. The log covers a restart of about an hour at usual traffic.

## Resuming

Copied files are named by length and checksum, and the follower picks the source of which it holds most. That one rule covers a cut, a
restart, a change of leader, and the source's move to a later checkpoint, with no state but the files. The source keeps none but a pin.

## Checksums

My guess was that RocksDB's `verifyChecksum` would do, with no new file. I flipped a bit at 1,597 places of one index table with
partitioned filters, and it missed 223: all of the filter partitions, 16% of the file. So each checkpoint has a CRC-32C of every whole file.
A table is summed once, after its blocks are verified, and keeps that sum, so later damage is never blessed. Summing runs off the
history's writer thread, because the first checkpoint after an upgrade reads everything.

## Repair

Stopping a damaged replica and emptying it turns one bad block into one lost copy, and two such into a stopped cell. Installing another's
checkpoint through Ratis works only ahead of the log. But the history is a function of the events alone. So the replica copies any other's
checkpoint, appends its own later events to it, and switches, without Raft knowing. It works on a leader too. It copies everything
for one bad file, since replicas share no files.

## Measured

`bench refill`, three replicas with `-Xmx768m`, 200 queries a second, the emulated WAN, two cuts of 4 s, on 32 cores at a load average near 35:

| history | refill, with the cuts | bytes sent for each stored | disk afterwards | backup | restore | live heap |
| --- | --- | --- | --- | --- | --- | --- |
| 0.62 GB | 15.6 s | 1.01 | 1.01 | 0.7 s | 3.2 s | 39 MB |
| 10.2 GB | 72.0 s | 1.00 | 1.00 | 15.8 s | 3.8 s | 71 MB |

No call failed and no lease was lost. The slowest wait was 4.3 s, at the site that was cut off.

That drill was too gentle. Its small form also passed on the release, because a cut of 4 s is within both transfers' timeouts, so nothing
ever had to resume. Now the follower is killed during the first cut, and the second lasts 22 s. On the release, with 0.3 GB and 256 MB heaps,
a replica dies. With five replicas, at a load average of 55 to 130:

| history | refill, with the cuts | bytes sent for each stored | disk afterwards | backup | restore | live heap | restart of the cell |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10.3 GB | 96 s | 1.01 | 1.00 | 18.3 s | 4.3 s | 66 MB | 13 s |

## How each kind of damage is repaired

| damage | found | repair |
| --- | --- | --- |
| A checkpoint's ledger, or its list of segments or tables | At a start, before a checkpoint is signed, and in each copy and backup. Its history must reach its ledger with no hole. | The replica starts from the checkpoint before, or catches up from the others. |
| A segment, index or table of the history | In the background, and as each block is read | It is replaced from another replica. A read that meets it first ends the replica, whose next start sets the checkpoint aside. |
| The log | At a start, and in the background | At a start the log ends there, and the replica catches up. A running replica purges its log up to a new checkpoint. Damage in the file that is being written also costs an election. |
| The term and vote | At a start | The term of the last record is taken. The folder stays sealed. |
