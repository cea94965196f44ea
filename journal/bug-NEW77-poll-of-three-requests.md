# A steady poller of three requests misses its turn

Status: open

A caller sent three requests every 20 s. Room came late in its second pause, and a later query took it. Only the first pause should lose a turn.

**Found by** a tester that was a model, on real processes.

**Cause.** `Attendance.asked` halves the remembered pause at every request, so two more requests leave a quarter of it.

**Fix.** None was tried, for lack of time. Not halving after short gaps would keep one long pause for ever for a caller that then polls fast, and so its ghost. The pause should fade with time.

**Test.** `GhostWaitersTest.aPollOfThreeRequestsKeepsItsTurnBetweenPolls`, expected to fail.
