# NEW102: `load` sent nothing of a trace with Unix times

Status: fixed

**Found by** a tester that was a model. docs/model.md allows Unix times in `at_s`. With them, `load --seconds 60` sent no query and exited with 0.

**Cause.** `load` took `at_s` for the seconds since its own start.

**Fix.** If the first `at_s` is 100,000,000 or more (three years), times count from it. Counting every trace from its first line was rejected:
it would put loads that share one split trace out of step.

**Test.** `LoadIT.aTraceOfUnixTimesStartsAtOnce`, which sent 0 queries before the fix.
