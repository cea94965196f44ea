# PU1. A replay counted a query that was cut short as done

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** With `max_run_s: 60` on queries of 600 s, `what-if` showed work on time rising from 25% to 100%. A spent budget of core-hours did the same.

**Cause.** A query with a full reservation was booked as ended at its admission, and the replay did not wait for the last ones.

**Fix.** It ends at the `release` that its cell logs, with the time that it had. The replay runs on while a limit can still cut a query. The report names the limit, and tries without it.

**Test.** `TenantLimitsReplayTest`, `TenantLimitsReportTest.aQueryThatIsCutShortIsBlamedOnItsLimit` and `ReplayAgreesIT`.

**Cost.** A replay with such limits runs until their last query ends. We did not wait for other tenants' queries, since one line of a day's length would cost a day of virtual time and change nothing.
