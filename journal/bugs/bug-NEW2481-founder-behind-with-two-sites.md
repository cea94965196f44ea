# NEW2481. With two sites, a founder whose date was behind was not corrected

Status: fixed

Found by a tester that was a model, on real processes. It was 30 days behind, and was then set right. Today's `usage` had one of three admissions, and 0.04 core-hours counted as 7,200.

**Cause.** Once any date was proven, however widely, a step forward was taken for a possible pause of the leader. It is the rest of [NEW2300](bug-NEW2300-founders-date-still-empties-usage.md).

**Fix.** A step as wide as the doubt has gone from one site's date to the other's, and so is a correction. A pause that lasts just that long, to within a minute, is taken for one too, which is part of [NEW2310](bug-NEW2310-outage-and-a-wrong-leader.md).

**Test.** `ProvenDaysTest.aStepToTheOtherSitesDateCorrectsAFounderThatWasBehindAndAPauseDoesNot`. The first case now holds.

That rule has since been replaced by [statements of the leader](../stated-time.md), and the test by `LateDaysTest.aFounderWithAWrongDateIsCorrectedHoweverItIsSetRight`.
