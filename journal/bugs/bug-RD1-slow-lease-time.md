# RD1. Slow commits let a tenant pass its core-hours and `max_run_s`

Status: fixed

With replicas 330 ms apart, 135% of a budget was admitted, and a `max_run_s` of 50 allowed 77 s. Found by a tester that was a model, on real processes.

**Cause.** Both went by lease time, which gains at most 250 ms for each commit.

**Fix.** From level 6 both go by `RunTime`. Expiry keeps lease time. See [the design](../paid-promises.md).

**Cost.** With slow commits, a lease at its limit stays `held` for a while with nothing promised.

**Test.** `PaidPromisesTest`, with the trick `SLOW_COMMITS`. The same script must break `CoreHoursStayInBudget` at level 5. Also `maxRunHoldsThoughCommitsAreSlow`, and the planted bug in `aLeaderThatLogsOnlyLeaseTimeIsCaught`.
