# A leader with a hung disk led on

Status: fixed

Found by a tester that was a model, on real processes. With the leader's file system frozen, nothing was decided or logged for the 90 s watched.

**Cause.** Its heartbeats need no disk, and Ratis commits nothing that the leader has not synced.

**Fix.** `Fitness` watches the synced and applied indexes on a thread that touches no file. After 3 s without a sync, or 10 s without applying, the replica says so in `/health` and does not stand.
A leader steps down if a majority without it is sound. Otherwise it stays, since where every disk is slow, elections would only take what time there is.

**Test.** `HungDiskTest.aLeaderThatCannotSyncMakesWayAndSaysWhy`.

**Rerun.** It holds with three replicas and with five, once each.

**Cost.** A follower whose single sync takes over 3 s fails `/health` meanwhile.
