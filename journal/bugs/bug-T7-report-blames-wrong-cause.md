# The report blamed the wrong cause

Status: fixed

A budget was printed as cores, idle guarantees were blamed on the site, and a far too small site had no remedy.

**Found by** a tester that was a model.

**Cause.** It knew three kinds of obstacle, and always tried a quarter more.

**Fix.** `Obstacles` knows budgets and guarantees, and a remedy is sized by what was refused. [Figures that a trace can bear](../true-figures.md) has the options.

**Test.** `report.test.js`, in Chromium.
