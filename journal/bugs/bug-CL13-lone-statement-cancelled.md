# CL13. The Trino router cancelled a lone large statement

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** On an idle estate, a statement of a quarter of a site was cancelled after 3 s.

**Cause.** The test for crowding counted the largest statement, unlike the test for entering.

**Fix.** Both use one rule.

**Test.** `SiteWatchTest.aLoneLargeStatementMayTakeItsTimeToStart`. The test of a flood had asserted the fault, and now asserts
the documented bound.

**The first case again.** Its script holds on real processes: the lease is held, and the query runs.
