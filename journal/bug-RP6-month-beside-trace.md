# RP6. The report mixes figures for the month and for the trace

Status: open

A day's trace costs $100, and `max_monthly_usd` is 1,000. The command says 0% refused, and the headline 67%. "Side by side" puts the trace's 0% beside the month's capped bill.

**Found by** a tester that was a model.

**Cause.** The headline and the bill count a month, in which the budget runs out. The other figures count the trace.

**Right.** Each figure says whether it is the trace's or the month's. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts RP6` shows it.
