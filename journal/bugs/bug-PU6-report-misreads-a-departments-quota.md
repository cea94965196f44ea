# PU6. The report misstated a department's `max_cores`

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** With a `max_cores` of 100 and 80 guaranteed cores under it, the report tried to "raise" it from 20 to 25.

**Cause.** `Obstacles` took the unkept part of the quota for the whole.

**Fix.** A kept or unkept part stands for the `max_cores` that it is cut from, and the wanted size includes what is kept. Idle guarantees under the department are blamed too, so lower ones are tried.

**Test.** `TenantLimitsReportTest.aDepartmentsQuotaCountsWhatItKeepsForGuarantees`.
