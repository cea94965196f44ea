# NEW3261. The Trino router does not see the filters of a table that needs an extra credential

Status: open

A table can be analyzed only with the analyst's `X-Trino-Extra-Credential`, and its row filter or mask reads a restricted table. Her first try may go to a cluster that denies it, and is billed like any statement that fails. Nothing leaks, and the next try goes to the right cluster.

**Found by** the model that fixed [KN36](bug-KN36-trino-row-filter-misrouted.md), by reading its own change. It was part of [NEW2381](bug-NEW2381-credentials-that-cannot-be-tried.md).

**Cause.** The gateway keeps that header back, and the router would drop it. So its probe fails before Trino reaches the filter, and that counts as no objection.

**What was weighed.** Passing the header on would show the router the keys to the analysts' data sources too. To refuse every statement whose probe fails would shut out all such tables, though few have such a filter.

**Expected failure.** `RoutingByAllowedSitesTest.aRowFilterOnATableThatNeedsAnExtraCredentialIsSeenToo`, with a fake coordinator. It has not been run on a real one.
