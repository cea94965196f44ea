# NEW2207. A query that has lost several races is `no_capacity`, though it would fit again

Status: open

Found by a model, as what the fix of [KN31](bug-KN31-far-idle-room-called-full.md) leaves.

In a replay of `storm` with 12 cells, about 280 of 9,200 refused queries would have fitted when they were rejected. Their placements had fallen through too often, within about 0.7 s.

**Cause.** A query gets a fixed number of plans, and is then rejected for its last setback.

**What was tried.** Calling those `unreachable` failed `DefaultPolicyTest.cellsThatRaceForTheLastRoomDoNotCallEachOtherUnreachable`, and rightly, since every cell answered. It was undone.

**Cure, not tried.** Plan again for as long as the query fits and has time. There is no expected failure yet.
