# Any guarantee starved a large waiting query

Status: fixed

One guaranteed core of 101 was enough for a stream of small queries to keep a large one out for ever.

Found by a model, with `replay`.

**Cause.** No room was ever held at a site with guarantees.

**Fix.** Room is held through the site's pools, on all that the query lacks (`Holds`).

**Test.** `WaitingTest.aLargeQueryGetsInWhoeverHasGuaranteedCores`.

**Run again.** Its script, which uses `replay`, holds.

[Waiting](../waiting.md#the-third-design) has the trials.
