# PU3. `advise` packed days together, and invented refusals

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** `today` refused 40% of a trace of which `replay` refused nothing.

**Cause.** `Excerpt` cut each lull to 5 s unless a tenant had a budget in dollars. It also took preemptible work to run at full speed.

**Fix.** It asks the estate whether any resource is a budget. It cuts no lull after a preemptible query with no deadline, and none before a query's deadline.

**Test.** `ExcerptTest`.

**Cost.** Such traces take longer to replay: up to about two hours of virtual time for each long lull. A bound from the sum of their work would cut more, but nothing bounds a preemptible query's speed from below.
