# PU15. The report blamed `max_usd` for refusals by core-hours

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** "Moving its data would cost more than its max_usd", of queries that moved nothing.

**Cause.** The omission of [PU7](bug-PU7-core-hours-sized-on-minutes.md).

**Fix.** Core-hours have a cause of their own.

**Test.** `TenantLimitsReportTest.coreHoursAreNamedAndNotSizedOnMinutes`.
