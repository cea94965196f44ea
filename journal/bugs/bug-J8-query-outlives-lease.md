# J8. With no router, a Trino query outlived its lease

Status: fixed

**Found by.** A reading of the code.

**How it showed.** Once the router had been down for 60 s, its queries ran on, and their room was given out.

**Cause.** Only the router stops a query, and the shipped lease was far shorter than Trino's limit on a query's time.

**Fix.** The example limits a query to 4 hours, which users cannot raise, and the example's lease and the default are 4.25 hours.
The router asks every 20 s whether a long lease has been cancelled, so that is heard as soon as before.

**Test.** `RouterTest.theExampleEndsEveryQueryWithinItsLease` and `SiteWatchTest.aLongLeaseIsCheckedForItsCancellation`.

**The first case again.** On the real gateway and Trino with the shipped settings, 75 s after the router was killed: on the last
release the query ran with its lease expired, and now the lease has 15,167 s left. Trino refuses to raise `query_max_run_time`. No
query was left to run for the 4 hours.

**Cost.** Queries end at 4 hours. The room of those that end while no router runs stays reserved until the next starts. An
operator who keeps a short `lease_s` or tenant's `max_lease_s`, or does not set Trino's limit, keeps the fault.

**What else was tried or weighed.** Trino has no timer that a router could keep winding. A watchdog would die with the router's
machine. Setting `query_max_run_time` in each session could raise a cluster's own limit.
