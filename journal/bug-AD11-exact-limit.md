# A query of exactly its quota or budget was refused for good

Status: fixed

150 cores under a quota of 150 needed 150.001, and a bill of $7 needed $7.000001. TO8 is the same.

**Found by** a tester that was a model.

**Cause.** Each site's part is rounded up, and so was a floating-point error in the bill.

**Fix.** The planner gives each part of a split input whole millicores, and drops the last digits of a bill. Where no such rounding fits, the refusal can be retried. The ledger's sums are unchanged, since replicas of two releases must agree on them.

**Limit.** Each link's rate is still rounded up, so a transfer that must be split and needs all of `max_gbps` is one kbit/s over.

**Test.** `TenantLimitsTest.aQueryOfExactlyItsQuotaIsAdmittedHoweverItIsSplit` and `aBillOfExactlyTheBudgetIsAdmitted`. The first case holds.
