# CL6. A restarted Trino router killed running queries

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** Restarted while Tollgate was away for 20 s, the router killed a query with over 500 s of its lease left.

**Cause.** It tried to take a lease over once, and took no answer for a lost lease.

**Fix.** It keeps trying while the query surely has its lease. The ID now says how long the lease is, and Trino says how old the
query is. With the shipped settings that covers a query's whole life (J8).

**Test.** `SiteWatchTest.aNewRouterKeepsTryingWhileAQuerySurelyHasItsLease`.

**The first case again.** Its script holds on real processes: the query runs on after a pause of 29 s.

**Cost.** With a `lease_s` below a query's age and twice `start_timeout_s`, nothing shows that its lease is still held, so it is
still killed if Tollgate does not answer the new router. The bound assumes that the admission promised the whole lease, which it
does unless an owner of borrowed room was silent.
