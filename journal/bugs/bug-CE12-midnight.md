# Yesterday's bills counted against today's first minute

Status: fixed

At 00:00:20, with nothing spent that day, a query was `over_budget`. AD14 is the same fault.

Found by a tester that was a model, on real processes.

**Cause.** Bills were kept for a minute, or a cell whose clock was behind could have spent them again yesterday.

**Fix.** Cells gossip the day of their last batch, and the bills go once all have begun the new one (`BudgetClock`). A cell's date never steps back by under a minute. A refusal in the day's first 0.75 s waits for that.

**Test.** `BudgetDaysTest.yesterdaysBillsAreGoneAtMidnight`, and `butNotWhileAnotherCellMayStillBillYesterday`.

**Run again.** Its script holds on real processes.

While a cell is silent the minute still applies.
