# NEW2301. A founder's wrong date gave a daily budget out twice

Status: fixed

Found by a tester that was a model, on real processes. One site of two was 36 h ahead from the first start, and $1.80 of a daily $1 was admitted.

**Cause.** A cell that had proven no date gossiped its founder's day. The other, in doubt, took that as proven, and from then on held the right clock to be wrong.

**Fix.** A cell gossips a day only once it has proven one.

**Test.** `LateDaysTest.aFoundersDateIsNoProofToAnotherCell`.

**Cost.** Until every cell has proven a date, a day's bills end a minute after midnight.

**What failed.** Two tests with a wrong date passed without the fix, since the simulation's replicas always have the true one. So the test checks the rule itself.
