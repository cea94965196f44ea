# MA23. One faulty replica's wrong event can become the cell's history

Status: open

Found by a model's reading, as the rest of [NEW3240](bug-NEW3240-leader-archives-a-changed-event.md). It has three parts, and one is fixed.

**Fixed: a cell with no archive never compared what its replicas had stored.** A changed event stayed for ever, and any later refill could spread it. Now its leader takes [the archive's vote](../archiving-only-agreed-events.md#what-reached-the-disks) on all events at which the digests have matched, so within about 7 s.
That costs each replica one checksum of each event, about 0.2 µs by that page's figures, away from the leader's thread. `PartingTest.aReplicaWithChangedEventsIsRefilledInACellWithNoArchive` shows it.

**Open: a replica and its copy count as two voices.** If the third of three replicas is away, and is then refilled from the wrong one, the sound one is outvoted. Its files stay in `parted/`.

**Open: a wrong leader answers from its own disk until the next vote.**

**Options for the second part,** which were argued, and not built:

- Count no copied event in a vote. A cell that has lost a disk for good would then never upload those events.
- Count none if any voter objects. The vote is then one against one for ever, also where the copy is sound, and an operator must choose.
- Break the tie by applying the log again. The third replica took a copy because that part of the log was gone. So the log would have to be kept until its events have been compared, which is the cure to try.

**Test.** `PartingTest.aWrongLeaderAndItsCopyDoNotOutvoteTheSoundReplica`, a known bug.
