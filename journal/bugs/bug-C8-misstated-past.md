# queries refused and explain misstated the past

Status: fixed

Found by a tester that was a model. A window 28 days old gave "0 refused.", and `explain` showed today's quota as the capacity of an old decision.

**Cause.** Only a day of refusals is indexed, and the table had no word for when.

**Fix.** A list of refusals that reaches further back gets 400, which points to the history. The column is `CAPACITY NOW`.

**Test.** `TopologyTest.refusalsThatAreNoLongerKeptAreNotCalledNone`. On real processes, `queries refused` for a day long past now fails, and says why. `explain` was not run again.
