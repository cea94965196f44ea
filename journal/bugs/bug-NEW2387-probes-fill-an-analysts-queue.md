# NEW2387. The Trino router's probes filled an analyst's queue

Status: fixed

An admitted statement failed with "Too many queued queries", though its analyst kept within her resource group's limits.

**Found by** a tester that was a model, on real processes. The fix of [KN36](bug-KN36-trino-row-filter-misrouted.md) had caused it.

**Cause.** The router sent a probe for each table as the analyst, all at once.

**Fix.** It sends one for all the tables, and waits until that has left the queue. So a statement holds one place at a time. The others are the router's own again.

**Test.** `RoutingByAllowedSitesTest.aStatementOfManyTablesTakesOnePlaceInItsAnalystsQueue`.
