# `replay` and `import` lost the time of day

Status: fixed

A daily budget refused six nights of seven.

**Found by** a tester that was a model.

**Cause.** A replay skipped idle hours without moving the wall clock, and a trace had no calendar.

**Fix.** The wall clocks follow each skip, and a trace's line has an optional `time`, which `import` and `history` write. [Figures that a trace can bear](../true-figures.md) has the options.

**Test.** `TrueFiguresTest.aDailyBudgetIsRenewedHoweverIdleTheHoursBetween` and `anImportedLogKeepsItsDaysAndMonths`. The first case holds.
