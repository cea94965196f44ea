# FI10. `replay --lose` did nothing to a trace with Unix times, and said nothing

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** With `a@600+180`, every query was admitted, since the loss fell in 1970.

**Cause.** A loss's time was always the trace's own, and nothing checked that it met the trace.

**Fix.** In a trace of Unix times, a small time counts from the first arrival, as in `load`. A loss that is over before the first query, or begins after the last has ended, is refused.

**Test.** `LossTimelinessTest.inATraceOfUnixTimesALossCountsFromTheFirstArrival` and `aLossOutsideTheTraceIsRefused`.
