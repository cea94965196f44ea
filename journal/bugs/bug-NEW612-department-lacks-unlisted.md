# NEW612. A department's usage left out unlisted tenants

Status: fixed

A tester that was a model gave `*` a parent. That department's row had 121 admissions, where 349 had counted against its limits.

**Cause.** `Chargeback` had its own map of parents, which knew nothing of `*`.

**Fix.** It asks the `TenantTree`, as the ledger does. `ChargebackTest` has the case.
