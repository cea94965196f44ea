# Nested tenants, and limits on runs

## The problem

A department's limit did not bind its teams ([W20](bugs/bug-W20-limit-for-a-pattern.md)). Nothing capped how many queries a tenant ran, and a query that planned one second could renew for ever.

## The design

A query claims the quotas and budgets of every level above its tenant. They are ordinary resources, so the ledger and the loans did not change. `max_running` is one more, counted in whole queries.
Counting it in thousandths, like cores, would have spared every display a new unit, but a loan could then strand a part of a query.

**Several quotas can deadlock.** With `max_running` at two levels that different cells own, two waiting cells each took the last of one level, and both gave up. No query was admitted in the 3 s that the test allows.

| option | verdict |
| --- | --- |
| One cell owns all of a family's quotas. | Not built. A new parent would have to move quotas, and an operator can move them apart anyway. |
| Always take quotas one at a time, in a fixed order. | Not built. A query that lacks three would pay three round trips, with no rival. |
| **Ask for all at once, and in order only after losing one.** | It costs nothing without a race. `NestedTenantsTest` has the races. |

## Another parent

A lease keeps the claims that it was admitted with, so the new parent's quota would not count it.

| option | verdict |
| --- | --- |
| Each ledger adds claims to the running leases. | Not built. A borrower would be past its loan, and the owner would lend the same room until it heard. |
| Allow it only under `max_running: 0`. | Exact, but it takes three edits even for a team that has never run a query. |
| **Refuse it while any cell runs the tenant's queries.** | A query that is admitted between the check and its cell's hearing of the edit counts under the old parent. `max_running: 0` closes that gap, for those who care. |

## `max_run_s`

Every promise is derived from the lease's deadline, so the cap is on the deadline, in `Leases`, and no other path needed a rule. A replacement inherits it.
It is in lease time. By the date it would also count outages, but no promise may rest on the date.
A query whose `duration_s` is longer is still admitted, since that is only an estimate.

## Checks

Seeds from 1,000,000 on nest tenants, and each edit draws their parents afresh. The older seeds are drawn as before.
One of the first 100 failed in `LeasesOutliveASilence`, which expected a lease with a `max_run_s` to last. At first that script left such tenants out, and seeds 1,000,000 to 1,000,799 passed. That missed a holder that must stop too early, so it now follows each up to its `max_run_s`, less the margin of lease time.
`NestedSeedsTest` plants a ledger that forgets `parent`, `max_running` or `max_run_s` at a restart, and the audit's `TenantsTest` has a faulty history for each.
The audit sees no lease time, so it finds a run past `max_run_s` only once it is four times as long, plus 10 s. The simulation's check is exact.
