# NEW2045. The max of a collect_list brought a whole restricted table out

Status: fixed

A tester that was a model found it on real processes. The folder had `aggregatesMayLeave`.

**Cause.** `min` and `max` were summaries whatever their argument.

**Fix.** They are not if their result has no fixed size and a step below gathers values. To refuse only arrays lost: a cast to text would have passed.

**Test.** `CutterTest.anAggregateThatHoldsSingleRowsIsNoSummary`.
