# A standby that died while it caught up held the cell at four voters

Status: fixed

Found by stopping nodes at random moments of a swap: 2 of 20 runs never got their fifth voter back, though another standby was ready. Nothing was lost.

**Cause.** Ratis has a timeout for a peer that it is adding. It checks that only when the peer answers, or when the leader has had nothing to commit for a while, and a cell with leases commits five times a second.

**Fix.** The appender of such a peer has Ratis check, once the peer has been silent for 8 s. The change then fails, and the leader nominates the next standby. A growth from three to five gets the same timeout.

**Test.** `StandbysTest.aStandbyThatDiesWhileItCatchesUpGivesWayToTheNext`.
