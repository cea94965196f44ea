# NEW216. A new leader with a wrong date follows a wrong minority

Status: fixed

It is the rest of [NEW84](bug-NEW84-nearest-sites-move-the-date.md), found by a model's reading of that fix, and shown in a test of the calendar. It was not run on real processes.

A leader's machine and two of six sites are two days ahead. If it hears no other site for 0.5 s after its election or a pause, it takes their date. That releases the day's bills, so a budget can be spent again.

**Cause.** It sees just what a leader with a right date sees after an outage of two days. Nothing in the log says how long the cell had no leader.

**Tried.** Never following a minority mends this case, and fails all four of `CalendarTest.afterAnOutageAFewSitesMoveItOnButNotPastThisMachine`. A cell that is cut off after an outage would bill the day on which that began, and get today's budget as well once it is healed. No rule on dates alone passes both.

**Fix.** The votes are gone. A minority's dates move nothing, and the log has anchors on agents' monotonic clocks, which tell an outage from a wrong date. Where nothing tells, bills carry over. See [the design](../budget-days.md).

**Test.** `CalendarTest.aNewLeaderThatSharesTheNearestSitesErrorDoesNotMoveTheDate`, which was the expected failure, and `DaysInDoubtTest.aNewLeaderAmongWrongDatesDoesNotGiveTheDayOutAgain`. The seeds have `WrongDates` and `BudgetsHoldByTrueTime`.
