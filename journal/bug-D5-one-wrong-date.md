# One machine's wrong date spoiled usage and budgets

Status: fixed

A leader's date was 400 days ahead for 3 s. `usage` then counted no later admission, `activity` was erased, and each such jump gave a budget out again.

Found by a tester that was a model, on real processes.

**Cause.** Every batch took the date of its leader's machine.

**Fix.** A leader takes the median of its own date, its agents', and the log's last one carried on by the monotonic clock (`Calendar`). An opening, which comes before any agent is heard, moves no bill and no activity. `status` names the leader as `date_wrong`.

**Test.** `BudgetDaysTest.oneMachinesDateMovesNoBillAndIsNamed`, and the test after it. `ActivityTest.anOpeningWithAWrongDateErasesNothing`. The simulation's jumps of dates no longer turn its check of budgets off.

**Run again.** Its script holds on real processes.

A machine that runs both the leader and the estate's only agent still outvotes the log. A node whose own date is wrong also takes "now" from it when it is asked for a report, which changes nothing that is stored. **Cost.** After an election in a cell that has logged nothing for 30 s, the first answer waits for one echo.
