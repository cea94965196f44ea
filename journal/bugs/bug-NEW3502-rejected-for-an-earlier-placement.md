# NEW3502. A query that has lost many races is rejected, though it still fits

Status: fixed

At commit 415acf53, `DefaultPolicyTest.cellsThatRaceForTheLastRoomDoNotCallEachOtherUnreachable` failed on q22984@lon. It got a final `no_capacity` after 0.66 s, while a plan still found room.

**Cause.** It had lost 20 races, which [do not limit its plans](bug-NEW2207-lost-races-called-full.md). Its next booking fell through in the microsecond in which it was made, so no gossip was newer, and that did not count as a race.
Only the last failure was looked at. All 21 then counted against the limit of four, and the query was rejected for that one placement.

**Fix.** Whatever its placements fell through for, a query that still fits is not rejected for want of room: it gets 429. Lost races are counted apart from other failed plans.

**Wrong guess.** Going by the test's name, I first recorded this as a false `unreachable`, and tied it to about 70 such refusals [on real machines](../where-the-time-goes.md). The trace shows neither. Those remain unexplained, though a late loan gives that reason by design.

**Test.** `FailedPlansTest`. Both cases fail without the fix.
