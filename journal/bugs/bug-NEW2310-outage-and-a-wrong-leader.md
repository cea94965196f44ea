# NEW2310. Events after an outage and a cut stay early if the leader's date is wrong too

Status: open

It is what [KN47](bug-KN47-events-on-wrong-days.md)'s fix leaves, and was found by reading. The same follows an election after the first clock is heard, but before most sites are.
Events from before level 4 are not corrected either, and nor is a report that is read while the doubt lasts, which is not refused. Those two have no test.

**Cause.** The ledger infers that a jump of the date is an old error, and not a pause, from the leader's own date at its election.

**Cure, not tried.** The leader knows of its pauses, and could state the correction in a record.

**Expected failure.** `EventDatesTest.anOutageIsCorrectedThoughTheNextLeadersDateIsWrong`.
