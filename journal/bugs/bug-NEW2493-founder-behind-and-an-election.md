# NEW2493. With two sites, a founder whose date was behind is still not always corrected

Status: fixed

It is the rest of [NEW2481](bug-NEW2481-founder-behind-with-two-sites.md), and a tester that was a model found it on real processes. The founder is 30 days behind. If an election comes before its date is set right, or that takes a reboot or two steps, today's `usage` lacks the earlier admissions.

**Cause.** As in [NEW2310](bug-NEW2310-outage-and-a-wrong-leader.md), the ledger had to guess whether a jump of the date was a correction or a pause. It took only a single step across the whole doubt for a correction.

**Fix.** The leader [states each step](../stated-time.md), and the agents' monotonic clocks measure each election. If both sites reboot while they disagree, the earlier usage is reported as undated.

**Test.** `LateDaysTest.aFounderWithAWrongDateIsCorrectedHoweverItIsSetRight`, and `usage_dates.py founder`.
