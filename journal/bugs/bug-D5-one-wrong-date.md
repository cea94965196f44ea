# One machine's wrong date spoiled usage and budgets

Status: fixed

A leader's date was 400 days ahead for 3 s. `usage` then counted no later admission, `activity` was erased, and each such jump gave a budget out again.

Found by a tester that was a model, on real processes.

**Cause.** Every batch took the date of its leader's machine.

**What failed.** The first fix took the median of the leader's date, its agents' and the log's. A second tester, also a model, broke it: the first echo comes from the leader's own machine, so that machine voted twice. Waiting for three agents left two sites in a tie, since a log's date that differs may be wrong or only old.

**Fix.** `Calendar` carries the log's date on with the monotonic clock. Only sites vote, once each, and it takes two to move the date. An idle leader logs the date every 10 s, so the log is old only after an outage. In a tie a date before the log's is wrong, and of two after it the earlier wins. A bill crosses a link, so two sites have always voted by the time that one is logged. A gap in the monotonic clock starts the vote again. `status` names an outvoted leader as `date_wrong`.

**Test.** `CalendarTest`, `BudgetDaysTest` and `ActivityTest.anOpeningWithAWrongDateErasesNothing`. The random seeds used to turn their checks of budgets off once a wrong date was logged. Now `DatesAreTrue` fails the seed, and `LimitsOfChecksTest` plants such a date.

**Run again.** The first script holds on real processes. So does the second tester's, with three sites and with two.

**Cost.** An idle cell logs one empty record every 10 s. After an outage of over 20 s, the first answer waits for most sites' echoes, or 0.5 s. If only one site of several answers then, events are dated early by the length of the outage until a second does.

A date could still creep across elections: [NEW119](bug-NEW119-date-creeps-across-elections.md).

**What no vote can settle.** An estate of one site whose leader and agent share a wrong date looks like one that has been switched off for that long. It has no links, and so no bills. A node whose own date is wrong takes "now" from it when it is asked for a report, which changes nothing that is stored.

**A lead.** After a date that was far ahead, `Spending.movedTo` counts the day's bills against the next day too. That errs by refusing, and now needs most sites to be wrong together. Releasing them sooner would give a budget out twice if it is the date that went back which is wrong, so it stays.
