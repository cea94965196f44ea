# NEW2309. The report missed a monthly budget behind a daily one

Status: fixed

Found by a tester that was a model, on real processes. Traffic of $24 a day met $12 a day and $370 a month, and no change was advised.

**Cause.** RP4's fix looked for hidden limits only among a trial's rejections. A monthly budget runs out after the trace, and so rejects nothing.

**Fix.** A trial's obstacles include the budgets that its month would overrun, as the first replay's do.

**Test.** `TrueFiguresTest.aMonthlyBudgetThatHidesBehindADailyOneIsCuredWithIt`.
