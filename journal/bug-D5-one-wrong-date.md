# One machine's wrong date spoiled usage and budgets

Status: open

If a cell's leader and its site's agent share a wrong date, and fewer than three sites answer within 0.5 s of its election, a budget can be given out again and usage and activity spoiled.

At first one wrong process was enough. A leader's date was 400 days ahead for 3 s. `usage` then counted no later admission, `activity` was erased, and each such jump gave a budget out again.

Found by a tester that was a model, on real processes.

**Cause.** Every batch took the date of its leader's machine.

**Fix.** A leader takes the median of its own date, its agents', and the log's last one carried on by the monotonic clock (`Calendar`). An opening, which comes before any agent is heard, moves no bill and no activity. `status` names the leader as `date_wrong`.

**Test.** `BudgetDaysTest.oneMachinesDateMovesNoBillAndIsNamed`, and the test after it. `ActivityTest.anOpeningWithAWrongDateErasesNothing`. `CalendarTest` has the case that is still open. The random seeds turn their check of budgets off once a wrong date is logged, so they cannot find this.

**Run again.** Its script holds on real processes.

A second tester, also a model, broke the first fix. The leader settled its date at the first echo, which comes from its own machine, so the two outvoted the log. It now waits for three agents, or 0.5 s. That tester's script, with three sites, now holds on real processes. With two sites the vote is a tie, and the leader cannot tell a wrong date from a log that is only old. A node whose own date is wrong also takes "now" from it when it is asked for a report, which changes nothing that is stored. **Cost.** After an election in a cell that has logged nothing for 30 s, the first answer waits for three echoes, or 0.5 s.
