# PU10. `explain` blamed `max_usd` for every `over_budget`

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** It said so of a query that moved nothing, and was refused by core-hours.

**Cause.** The sentence went by the reason alone.

**Fix.** It goes by `blocked_by` too.

**Test.** `ReplayAgreesIT.explainNamesABudgetAndNotMaxUsd`.
