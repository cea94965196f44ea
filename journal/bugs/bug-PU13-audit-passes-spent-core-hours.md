# PU13. `audit` does not check core-hours, and says that they were kept

Status: fixed

It passed a history with 50 core-hours admitted on a budget of 1. Found by a tester that was a model, on real processes.

**Cause.** It summed only dollars.

**Fix.** `CoreHourUse` adds up each day's reserved, kept and spare cores, and the open plans, and holds them against the budget and its margin. It checks admissions from level 6 on, since no margin held before.

**Cost.** It counts by the dates of events, so minutes without a leader can raise a false alarm for a tenant near its budget. See [NEW5000](bug-NEW5000-no-charge-without-a-leader.md).

**Test.** `CoreHourUseTest`, with a planted fault beside each sound history.
