# NEW3502. A race for the last room can end as `unreachable` with nothing down

Status: open

At commit 415acf53, `DefaultPolicyTest.cellsThatRaceForTheLastRoomDoNotCallEachOtherUnreachable` fails on one query, q22984@lon. That commit only made some gossiped figures more exact, and was reverted.
So the test probably passes today by the luck of its trace. A run [on real machines](../where-the-time-goes.md) with no fault had about 70 such refusals in 7.5 million.

**Cause.** Not traced. A loan that comes late gives that reason.
