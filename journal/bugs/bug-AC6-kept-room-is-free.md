# AC6. Room that is kept for a replaced or cancelled query is free

Status: fixed

A site was reserved for 6,000 core-s on a budget of 360, and usage showed under 200. Found by a tester that was a model, on real processes.

**Cause.** The release closed the tab and ended the holding in `Meter`, while `ReplacedLeases` kept the room. No event said when that ended.

**Fix.** From level 6, a tab lasts as long as its line keeps room, and `keep` events tell `Meter` of cores and named resources. See [the design](../paid-promises.md).

**Cost.** Two more events for a shrink or a move. They wait for the end of the batch, since readers expect a release to be followed by its replacement.

**Test.** `PaidPromisesTest.keptRoomIsChargedAndIsInTheHistory`, its two tricks `KEPT_FOR_*`, and `MeterTest.roomThatIsKeptAfterAReleaseCountsUntilItIsGivenUp`.

The fix left [NEW5260](bug-NEW5260-replacement-outruns-core-hours.md), which is fixed too.
