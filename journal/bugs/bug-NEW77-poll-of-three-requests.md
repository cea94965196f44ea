# A steady poller of three requests misses its turn

Status: fixed

A caller sent three requests every 20 s. Room came late in its second pause, and a later query took it. Only the first pause should lose a turn.

**Found by** a tester that was a model, on real processes.

**Cause.** `Attendance.asked` halved the remembered pause at every request, so two more requests left a quarter of it.

**Fix.** The pause fades by half of the time since the request before, and by at most half of itself. So it never fades faster than it did. Not fading after short gaps would keep one long pause for ever for a caller that then polls fast, and so its ghost.

**Cost.** A caller that pauses, polls fast and then dies is expected back for longer, until it has polled for about twice that pause. A poll of three or more requests that lasts longer than the pause can still lose a turn. That breaks no promise: docs/api.md asks for a new request at once, and docs/waiting.md gives this limit.

**Test.** `GhostWaitersTest.aPollOfThreeRequestsKeepsItsTurnBetweenPolls`, and `oneLongPauseIsForgottenOnceTheCallerPollsFast` for the other side.
