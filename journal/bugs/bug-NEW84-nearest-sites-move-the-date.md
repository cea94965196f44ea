# NEW84. Two wrong dates of six gave a budget out again at each change of leader

Status: fixed

Two sites near the leader ran two days ahead, or three behind. A tenant spent $2.70 of a daily $1 over two elections.

**Found by** a tester that was a model, on real processes.

**Cause.** Once a leader's own date agreed with the log's, `Calendar` took the median of whichever votes had come. The nearest sites answer first. One batch with their date released the day's bills.

**Fix.** A minority moves the date by more than 30 s only forward, and only if the leader's machine also finds it old. A new leader first waits 0.5 s for the others, unless its date agrees with both the log and the minority. A leader that has heard a majority follows a minority only if its own date has since jumped to theirs, so a cut changes nothing.

**What was rejected, by argument.** Never to follow a minority would date a cut-off cell's bills on the day that its outage began.

**Test.** `CalendarTest.theNearestSitesDoNotMoveTheDate`, and the test after it.

**Cost.** After an outage, if most sites are silent and the leader's own date is behind but not before the log's, records and bills are dated early until most sites answer.

**What no vote can settle.** A new or paused leader whose own date is wrong, and which for 0.5 s hears only two or more sites that are ahead, sees what it would after an outage. It may follow them. That is [NEW216](bug-NEW216-leader-among-wrong-dates.md).

**Run again.** The tester's script holds on real processes.
