# NEW217. With two sites, the log's date can creep behind

Status: fixed

It is the rest of [NEW119](bug-NEW119-date-creeps-across-elections.md), found by a model's reading of that fix, and shown in a test of the calendar. It was not run on real processes.

One machine of two loses 5 s before each of 20 elections, at each of which the log's date is 8 s old. The log ends 100 s behind. A budget's day then begins that much late, so one UTC day can have bills of two.
By reading, the date also falls behind at each election while only one site of several answers, and after an outage it stays that far behind [until two do](bug-NEW310-early-dates-after-an-outage.md).

**Cause.** The vote is a tie, and both dates are after the log's. That looks the same as the other machine's gaining time, so the earlier is taken.

**Tried.** Taking the later of two dates within 30 s of each other did not mend it, and let a machine creep ahead (`CalendarTest.aMachineCannotCreepAwayInSmallSteps`). The log would have to tell how long the cell had no leader, as for [NEW216](bug-NEW216-leader-among-wrong-dates.md).

**Fix.** The log now does: it has anchors on agents' monotonic clocks. Two sites that disagree give only bounds, and the monotonic clocks narrow those. See [the design](../budget-days.md).

**Test.** `CalendarTest.aMachineCannotCreepBehindInStepsThatAnIdleLogHides`, which was the expected failure and now gives the calendar the agents' monotonic clocks too, and `DaysInDoubtTest.withTwoSitesAMachineThatLosesTimeAtEachElectionDoesNotMakeTheDayLate`.

**What remains.** While one of two machines stays wrong, only monotonic clocks say which, and they are trusted to 1%. So the day can begin late by 1% of the time that this has lasted, or by that machine's error if it is less. Bills count in the right day all the same, and `status` shows `date_in_doubt` past a minute.
