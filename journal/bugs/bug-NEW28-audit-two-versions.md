# `audit` reported overbooking after two quick topology changes

Status: fixed

If a change of links' prices was followed at once by any other change, the audit said that bills were wrong.

**Found by** a tester that was a model.

**Cause.** A booking could commit with a bill from any earlier version, and the audit forgave only the one before.

**Fix.** The leader plans a booking again if the links have changed. Below feature level 2, the audit also accepts any version that was in force in the 5 s before. At first it accepted the last earlier prices for ever.

**Test.** `TenantLimitsTest.aBillIsAtThePricesUnderWhichItCommits`. `TenantsTest.onlyTheLastReleaseMayBillAtPricesThatHaveJustChanged` plants a stale bill. The first case holds.
