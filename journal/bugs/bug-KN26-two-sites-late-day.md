# KN26. With two sites, one wrong date makes the day begin late

Status: fixed

Of two sites, one has a date that is behind. The day begins late by 1% of the time that this has lasted, or by that machine's error if it is less. Queries get `over_budget` meanwhile.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Only monotonic clocks say which site is right, and they are trusted to 1%. It is the rest of [NEW217](bug-NEW217-date-creeps-behind.md).

**Fix.** At most half of the sites are wrong. A date that lies over a minute outside the proven bounds is one of those, so one fewer of the rest can be wrong. With two sites, the other is then right, and the bounds stay tight.
While the sites disagree, the leader also keeps its old anchors, since new ones would only record the doubt.

**Test.** `LateDaysTest.withTwoSitesOneWrongDateDoesNotMakeTheDayLate`. One row of `CalendarTest` had expected doubt where the true date can now be proven.

A date that was wrong from the founding, or drifts by under 1%, cannot be told from the right one. That is [NEW2201](bug-NEW2201-over-budget-on-a-day-in-doubt.md).
