# PU8. The report blamed a team for its department's cap

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** It named a `max_query_usd` of the team, which had none, and tried no cure.

**Cause.** `Obstacles` named the query's own tenant for an inherited cap.

**Fix.** It names the level that sets the tightest cap.

**Test.** `TenantLimitsReportTest.anInheritedCapIsLiftedWhereItIsSet`.
