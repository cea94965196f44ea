# A query that could never fit was told to try later

Status: fixed

A query that needed another tenant's guaranteed cores got a retryable refusal, and fifty such raised the prices of an idle site.

Found by a model, with `replay`.

**Cause.** The planner judged "never" by the whole site.

**Fix.** It judges by the site less other tenants' guarantees (`AvailableCapacity.setAside`). A query that never fits moves no price.

**Test.** `AbsentCellTest.aQueryThatNeedsAnotherTenantsGuaranteeNeverFits`.

**Run again.** Its script, which uses `replay`, holds.
