# Many backlogs shut out a newcomer

Status: fixed

Behind twelve tenants' backlogs, a new tenant's one query was never admitted.

Found by a model, with `replay`.

**Cause.** Ties in the order of the line went to the oldest query.

**Fix.** A tenant moves up with each round of turns that it misses (`FairOrder`).

**Test.** `WaitingTest.aNewcomerGetsAnEarlyTurnAmongManyBacklogs`.

**Run again.** Its script, which uses `replay`, holds.

[Waiting](../waiting.md#the-third-design) has the trials.
