# NEW51. A Trino query that ended during an outage kept its room for hours

Status: fixed

**Found by.** A tester that was a model, on real processes. Its reports of this bug and of [NEW61](bug-NEW61-trino-restart-strands-leases.md) were lost. Both cases were worked out from an unfinished fix
and reproduced, so the two numbers may be the other way round.

**How it showed.** A query ended while Tollgate was down for 36 s. A minute after Tollgate's return its lease was still held, with over four hours to go.

**Cause.** The router tried a release for 10 s and then left the lease to expire. That cost little until [J8](bug-J8-query-outlives-lease.md) made leases longer than any query. The same went for the
cancellation of a submit that got no answer.

**Fix.** After a release has failed, the router reads Tollgate's list of running queries until it has had a whole one. It hands each of its own leases that no watch knows to its site's watch, which holds it against
Trino's list as it does any other.

**Test.** `StrayLeasesTest.whatEndsDuringAnOutageIsReleasedAfterIt`, which fails without the fix.

**The first case again.** On the real gateway and Trino, the lease was completed 8 s after Tollgate's return. A query that ran through it all kept its lease.

**Cost.** The list has every engine's queries. It is read every 10 minutes, and every 5 s after a failure or while a cell is missing from it. A query that is released this way reports no `actual`.

**What else was weighed.** A queue of releases to repeat needs a bound, and is lost with the router.
