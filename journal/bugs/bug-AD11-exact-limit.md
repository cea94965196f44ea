# A query of exactly its quota or budget was refused for good

Status: fixed

150 cores under a quota of 150 needed 150.001, and a bill of $7 needed $7.000001. TO8 is the same.

**Found by** a tester that was a model.

**Cause.** Each site's part is rounded up, and so was a floating-point error in the bill.

**Fix.** The planner gives each part of a split input whole millicores, and drops the last digits of a bill. Where no such rounding fits, the refusal can be retried. The ledger's sums are unchanged, since replicas of two releases must agree on them.

**A second case.** Each link's rate is rounded up too, so a split transfer that needed all of both `max_cores` and `max_gbps` was over one of them. Its parts are now whole in both units.
If the two amounts have no common divisor of 100 or more, that would move too much of the input, and the query needs one unit more, as the model's rounding says.

**Test.** `TenantLimitsTest.aQueryOfExactlyItsQuotaIsAdmittedHoweverItIsSplit`, `aBillOfExactlyTheBudgetIsAdmitted` and `aTransferOfExactlyBothItsQuotasIsAdmittedThoughItIsSplit`. The first case holds.

**Run again.** On real processes, both first scripts hold. So do the four split transfers of the second case, each of which the last release refuses as `over_quota`.
