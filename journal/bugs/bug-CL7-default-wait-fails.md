# CL7. `default_max_wait_s` made `run` fail, and spent the ID

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** `run` gave up with 69 after 15 s of 202s. The query was then admitted for nobody.

**Cause.** The clients knew only the query's own `max_wait_s`, and counted later 202s as failures.

**Fix.** A 202 is an answer, and the patience counts from the last one. The Trino router withdraws a statement when the gateway
hangs up.

**Test.** `aQueryThatItsTenantsDefaultKeepsWaitingOutlastsThePatience` and its twin in `test_retries.py`.
`SiteWatchTest.aStatementIsWithdrawnIfTheGatewayStopsWaiting`.

**The first case again.** Its script holds on real processes: `run` waits, and the job runs.
