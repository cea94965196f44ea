# KN26. With two sites, one wrong date makes the day begin late

Status: open

Of two sites, one has a date that is behind. The day begins late by 1% of the time that this has lasted, or by that machine's error if it is less. Queries get `over_budget` meanwhile.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Only monotonic clocks say which site is right, and they are trusted to 1%. It is the rest of [NEW217](bug-NEW217-date-creeps-behind.md).

**Right.** The budget renews at midnight while half of the sites have the right date. No fix was tried.

**Expected failure.** `LateDaysTest.withTwoSitesOneWrongDateDoesNotMakeTheDayLate` reproduces it in the simulation. It was not run on real processes.
