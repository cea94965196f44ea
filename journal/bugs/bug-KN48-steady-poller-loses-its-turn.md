# KN48. A steady poller can lose its turn in any pause

Status: fixed

A caller polls a waiting query in runs of requests that last longer than the pauses between them. Room that comes late in any pause can go to a later query.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** `Attendance` lets the remembered pause fade while the caller polls. It is the rest of [NEW77](bug-NEW77-poll-of-three-requests.md).

**Fix.** A pause begins to fade only once the caller has gone on for as long as it had before that pause. Never fading would have failed `oneLongPauseIsForgottenOnceTheCallerPollsFast`.

**Cost.** A caller that dies after a pause is expected back for longer, though never beyond its lease.

**Test.** `PausingCallersTest.aSteadyPollerWhosePollsOutlastItsPausesKeepsItsTurn`.
