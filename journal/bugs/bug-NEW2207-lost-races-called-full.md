# NEW2207. A query that has lost several races is `no_capacity`, though it would fit again

Status: fixed

Found by a model, as what the fix of [KN31](bug-KN31-far-idle-room-called-full.md) leaves.

In a replay of `storm` with 12 cells, about 280 of 9,200 refused queries would have fitted when they were rejected. Their placements had fallen through too often, within about 0.7 s.

**Cause.** A query gets a fixed number of plans, and is then rejected for its last setback.

**What was tried.** Calling those `unreachable` failed `DefaultPolicyTest.cellsThatRaceForTheLastRoomDoNotCallEachOtherUnreachable`, and rightly, since every cell answered. It was undone.

**Fix.** A query whose placement falls through on another cell's news is planned again for as long as it has time. Each such turn takes new gossip, so it cannot spin. It is rejected only by a plan that finds no room.
If its time is up and it still fits, no reason would be true. It gets 429, and stays undecided.

**What failed.** A limit of 64 plans still left 21 false rejections. A plan in a storm takes all that is free of several sites, so nearly any gossip upsets it.

**Test.** `DefaultPolicyTest.cellsThatRaceForTheLastRoomDoNotCallEachOtherUnreachable` now also allows no rejection for an earlier placement. It is the first case.

**Cost.** More planning when cells race for the last room. A query that loses for all of 1.5 s must be sent again, as the clients do.
