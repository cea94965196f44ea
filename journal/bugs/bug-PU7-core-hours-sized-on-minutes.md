# PU7. The report sized a day's core-hours on minutes of traffic

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** From 20 minutes it advised 6.25 core-hours, where a day of that traffic needs 720.

**Cause.** `Obstacle.Kind.isBudget` left core-hours out, and `Loads` counted only the refused queries towards them.

**Fix.** They are a budget like the others, and are sized only on 23 hours. The wanted size is what all queries use, and the unused plans of those that run.

**Test.** `TenantLimitsReportTest.coreHoursAreNamedAndNotSizedOnMinutes` and `theWantedCoreHoursAreThoseOfAdmittedAndRefusedQueries`.
