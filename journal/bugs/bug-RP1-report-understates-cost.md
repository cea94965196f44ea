# RP1. The report understated what traffic would cost once a budget ran out

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** A day of $100 under a monthly budget of $50 "would cost $1,520 a month".

**Cause.** Only admitted queries were summed.

**Fix.** What the budget refused counts too, by the amount that each rejection says it needed. The advised budget follows from that.

**Test.** `TrueFiguresTest.whatTrafficWouldCostIncludesWhatItsBudgetRefused`.
