# RP2. The report sized a daily budget for a few minutes' trace

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** On ten minutes of traffic, a daily budget that would last 13 minutes was said to end the refusals.

**Cause.** A budget was sized, like a site, for the trace's peak.

**Fix.** Under 23 hours, no budget is tried, and the report says that the trace is too short.

**Test.** `TrueFiguresTest.aFewMinutesSizeNoBudget`.
