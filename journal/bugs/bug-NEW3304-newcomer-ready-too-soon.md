# NEW3304. A new replica was ready before the change that adds it had ended

Status: fixed

`FiveReplicasTest.aCellOfThreeGrowsToFiveAndThenOutlivesTwoOfItsFounders` failed once on an overloaded machine. All five replicas were ready, two founders were stopped, and the other three decided nothing for a minute.

**Cause, by reading.** Ratis adds a voter in two entries, and between them it needs a majority of the old four as well. The newcomer called itself a voter from the first entry on, so two founders could be stopped while only two of those four would be left.

**Fix.** A newcomer is not ready until its log has the second entry.

**What is not shown.** That run kept no log, and 70 more did not fail, so this cause is not proved to be that run's. No test fails without the fix, since none can stop a cell between the two entries.
