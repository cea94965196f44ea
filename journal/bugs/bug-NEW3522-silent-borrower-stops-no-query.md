# NEW3522. While any cell that holds some of a budget of core-hours is silent, no query is stopped for it

Status: fixed

A query ran for 121 s on a budget of 3.6 s, at the budget's own owner, while another cell was paused. Found by a tester that was a model, on real processes.

**Cause.** `CoreHourDebts` called a budget spent only if none of it was with a silent cell, however little that was.

**Fix.** It is spent once the debt passes all that is left and all that silent cells may hold.

**Test.** `CoreHoursTest.aSilentBorrowerPutsOffAStopOnlyByWhatItMayHold`.
