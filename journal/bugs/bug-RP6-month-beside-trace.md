# RP6. The report mixes figures for the month and for the trace

Status: fixed

A day's trace costs $100, and `max_monthly_usd` is 1,000. The command says 0% refused, and the headline 67%. "Side by side" puts the trace's 0% beside the month's capped bill.

**Found by** a tester that was a model.

**Cause.** The headline and the bill count a month, in which the budget runs out. The other figures count the trace.

**Fix.** Where a budget makes them differ, the month's figures say "in a month". "Side by side" has only the trace's figures, its bill too, and says so.

**Test.** `report.test.js`: "tells a month's figures from the trace's".
