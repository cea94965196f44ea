# `advise` doubled the monthly bill of nightly jobs

Status: fixed

Two nights at $3.50 became $208 a month, and so it advised a copy whose upkeep of $147 exceeds the true $105.

**Found by** a tester that was a model.

**Cause.** It scaled by the time from the first arrival to the last. Only `what-if` and the report had T5's correction.

**Fix.** All of them use `Excerpt.cycleS`: a trace of 23 hours or more is taken to repeat after its longest pause. The advice's `span_s` includes that pause. NEW104 narrowed this rule.

**Test.** `TrueFiguresTest.adviceTakesTwoNightsForTwoDays`, which failed before the fix.

**Lead.** `what-if` gives no month where one transfer or one pause dominates. `advise` must weigh upkeep against savings, and still gives one.
