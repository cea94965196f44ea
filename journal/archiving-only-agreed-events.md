# The archive takes only events that the replicas agree on

## The problem

[The archive](archive.md) was designed when replicas were taken to have equal histories. [They can part](replicas-compare-ledgers.md), and the two designs did not know of each other.

- A follower uploads any segment of its own that the archive lacks, and it knows a segment by its checksum. A parted follower's segments are all "lacking". In a probe, the archive then said `CANCELLED` of a query that had completed.
- A parted replica deleted its segments, which may be the only record of answers that it gave as a leader.
- After an upgrade from 0.4.0, every replica reads its old events into its digest, which can take hours. Replicas trim in their own time. One that had trimmed read an empty page, skipped it, and so parted from the others.

## The design

Each ledger's `DigestTrail` has an **agreed event**: the last that is known to be the cell's. It starts at zero, with each process and each copied checkpoint, and a difference sets it back to zero.

| role | it rises to | it bounds |
| --- | --- | --- |
| leader | the last event at which most voters had its digest, while its verdict serves | every upload, of segments and of the newest events |
| follower | the last event at which it had a serving leader's digest | trimming, deleting, and uploading again |

A digest that has yet to cover old events proves nothing, so the same rule keeps everything local until that pass has ended. Applying the log therefore never needs the archive. If the ledger does read back into a trimmed
range, the replica stops, and does not take it for the start of the history.

A digest covers events as the ledger made them, and not as they reached the disk. So before any segment is uploaded, it is also compared with each object that has some of the same numbers. If an event differs, the replica keeps its copy and names the object.

## Options that lost

| option | why not |
| --- | --- |
| Only the leader uploads. | A segment that the store has lost may be left only on a follower, since replicas delete in their own time. |
| A serving leader's own events count as agreed. | Its verdict is from the start of its term. If it parts later and dies before the others have copied it, the archive holds a history that the cell does not. |
| Compare only in the polls that there are, every 5 s. | The newest events would reach the store after up to 7 s, and not 2. So a leader with an archive polls four times a second while it has events that are not agreed. The cost was not measured. |
| Compare objects by their checksums. | Replicas may cut equal events into other segments, as when earlier releases stored them in different sizes. |

## A wrong guess

The first test planted its difference between the ledger and the disk, and expected the digests to show it. They cannot. That case is now the test of the second rule.

## What reached the disks

A leader whose events were changed on their way to its disk uploaded them first ([NEW3240](bugs/bug-NEW3240-leader-archives-a-changed-event.md)). Now each upload begins with a vote, on the archiver's threads.

1. The leader takes a checksum of the blocks in the very file that it will upload. Each other voter takes one of the same events on its own disk. Blocks follow from the log, so these are nearly always equal.
2. If one differs, the leader fetches that voter's blocks, and compares the decoded events. So other cuts or another release's packing stop nothing.
3. It uploads once most voters have the same events, and tells any voter that differs. If most voters have one and the same other event, the leader is wrong, and steps down.
   Either way the wrong replica is overruled, and copies a leader's checkpoint, as after a difference of digests. It says that its digest is not in doubt, or the next leader would wait to hear from every replica.

| way to compare | CPU for each event of 207 bytes, in three runs |
| --- | --- |
| Checksums of blocks, at each replica | 227, 145 and 155 ns |
| Decoding both copies, at the leader. A hash of decoded events would take about half of that at every replica. | 3,907, 3,234 and 2,975 ns |

`HistoryBenchmark FOLDER 1` gives these, as the thread's CPU time. An event is uploaded among the newest, in a merge or two, and in its segment. At 10,000 events a second, four checks of each take under 1% of a core. Each upload also waits for one round trip.

| option that lost, by argument | why |
| --- | --- |
| Check the upload against the agreed digest. | That covers no placement, and an older segment has no anchor in its chain. |
| Followers forget IDs only after comparing the object. | A restore stays wrong. |
| A running hash of stored bytes, in the polls | It needs a place in the checkpoint, and sound replicas that cut events differently would differ for good. |
| Mend the wrong replica as the scrub does. | That adds its own later events again, and waits for another's next checkpoint. |

**What a vote cannot tell.** Two replicas that differ wait for the third. If that one has meanwhile copied the wrong one's checkpoint, it repeats the fault, and the two outvote the sound one, whose files stay in `parted/`.
A wrong leader also answers from its own disk until its next upload, about 2 s later. A cell with no archive takes [the same vote](bugs/bug-MA23-wrong-event-becomes-history.md) every few seconds.

## Tests

`PartingTest.aPartedFollowerLeavesTheArchiveAloneAndKeepsItsOwnEvents`, `ArchiveTest.aCellThatRestartsDuringItsMigrationArchivesNothingUntilItHasComparedItsOldEvents`, and cases in `CellArchiveTest` and `FindingsTest`. Each failed without its rule.

## The rules

- The leader uploads only events that most voters have on their own disks. A replica that most of them contradict [is refilled](../docs/runbook.md#a-replica-whose-ledger-has-parted), even the leader. If two of three differ, uploads wait for the third.
- A follower deletes a segment, or uploads one that the store has lost, only once its digest has matched the leader's beyond that segment.
- No replica uploads a segment if the archive has other events under the same numbers. It keeps its copy, and names the object.
- After an upgrade from 0.4.0, nothing is uploaded or deleted until the replicas have compared their whole history, at up to 5,000 events a second. `problems` has `archive_behind` meanwhile.
