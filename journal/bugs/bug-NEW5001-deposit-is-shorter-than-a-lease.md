# NEW5001. Under a budget of core-hours, a lease of hours is not promised in full

Status: open

Found by a model's reading, while it fixed [MA1](bug-MA1-long-lease-passes-core-hours.md), whose fix causes it. Past its plan, a holder is promised its deposit and 75 s. The deposit is at most 20 minutes, and a tenth of the budget.

A Kubernetes Job is suspended when it has less left than its notice and its grace period. So one is suspended near the end of its plan if its grace period is over 13 minutes, or if the whole budget would last it under 12 minutes. Trino's router kills its queries within 21 minutes without Tollgate, not four hours.

By reading, a lease that was admitted below level 6 has no deposit. So the upgrade can suspend a running Job near the end of its plan, however ample its budget.

**Why.** Other queries cannot use a deposit, so whole leases of Trino's would lock most budgets. The cure is to let a holder say how much notice it needs, or to have the controller shorten its notice.

**Test.** `PaidPromisesTest.anAmpleBudgetPaysForALeaseOfHours`, marked `@KnownBug`.
