# NEW640: a cell whose disks were behind its archive served for a moment

Status: fixed

To spare an old cell a long listing, a starting replica held its log only against the archive's newest events. But those are uploaded every 2 s, and a sealed segment at once, so a segment can be ahead of them.
Disks from between the two passed, and the leader served until it had listed the segments itself.

One run in ten of `ArchiveTest` led to it, before any release. A start now lists both. `CellArchiveTest.aStartingReplicaHearsOfASealedSegmentThatIsAheadOfTheNewestEvents` fails without that.
