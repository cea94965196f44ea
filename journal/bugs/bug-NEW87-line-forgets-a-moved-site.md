# NEW87. After a move, the line forgot what tenants hold at the site

Status: fixed

A tenant that held 90 of a moved site's 100 cores got the last 10 before one that held nothing.

**Found by** a tester that was a model, on real processes.

**Cause.** `RunningQueries` counted each tenant's work by resource index, and a move gives the site a new one.

**Fix.** It counts by the resource's name.

**Test.** `WaitersTest.aTenantThatHoldsNothingGoesFirst`.

**A lead, not run.** Forecasts for held room still go by index, so they treat queries from before a move like another cell's.

**Run again.** The tester's script holds on real processes.
