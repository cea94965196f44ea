# NEW526. A query with a deadline was refused for a quota that another route would have kept

Status: fixed

Found by a new test of spare. A tenant had 1 Gbit/s. Its query needed 0.9 on the direct link, or 1.8 on two cheaper ones. Without a deadline it took the direct link. With one it was `over_quota`.

**Cause.** A quota counts a query at full speed, but the planner compared it with the flow at the floor, and so saw no need for the dearer route. On spare alone the planner was not told of the quota at all. The ledger's check was right, so no quota was exceeded.

**Fix.** `TenantRoom` scales the quota by the speed, and `SparePlanner` plans within the tenant's limits.

**Test.** `DeadlinesTest.aQueryOnSpareIsRoutedWithinItsTenantsBandwidth` failed before.
