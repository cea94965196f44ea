# The report claimed more than its trace could bear

Status: fixed

One 5-cent transfer became "$1,040 more a month", and a wait seemed to halve refusals because the trace ended.

**Found by** a tester that was a model.

**Cause.** Any trace was scaled to a month, and waiting queries were given the empty estate after the last arrival.

**Fix.** A month needs 23 hours and no dominant transfer or pause. A recommended wait ends with the trace, and shows its delay. [Figures that a trace can bear](../true-figures.md) has the options.

**Test.** `TrueFiguresTest.aMonthIsGivenOnlyForManyTransfersOverWholeDays`, and `report.test.js` in Chromium.
