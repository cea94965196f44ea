# NEW2044. A sum by session_window sent single rows out of their sites

Status: fixed

A tester that was a model found it on real processes. The result was one sum, but each salary lay in the driver's scratch folder.

**Cause.** The partial aggregate passed for a summary. Its key is each row's own time, and sessions merge only after the shuffle.

**Fix.** Only the last step of such an aggregate is a summary.

**Test.** `CutterTest.anAggregateThatHoldsSingleRowsIsNoSummary`.
