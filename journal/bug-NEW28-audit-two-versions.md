# `audit` reported overbooking after two quick topology changes

Status: fixed

If a change of links' prices was followed at once by any other change, the audit said that bills were wrong.

**Found by** a tester that was a model.

**Cause.** A booking could commit with a bill from any earlier version, and the audit forgave only the one before.

**Fix.** The leader plans a booking again if the links have changed. For histories that earlier releases wrote, the audit also accepts the links' last earlier prices.

**Test.** `TenantLimitsTest.aBillIsAtThePricesUnderWhichItCommits`. The first case holds.
