# C5. Two holders could run one resumed query

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** After `resume` of a query whose holder lived, both were told that they may run. `resume` of a waiting query
failed with HTTP 202, and the query was then admitted for nobody.

**Cause.** `resume` was only a renewal, and the ledger did not know who held a lease.

**Fix.** A new record, `resume` (feature level 2), names the lease's holder, and notes the deadline as it stood. Every later
answer carries that name, and how much of the old deadline is left. Any other holder takes such an answer for the loss of its
lease, and ends nothing. The new holder renews, and starts when no time is left. A resume of a waiting query joins its callers
until it is decided. The Trino router only keeps the leases of queries that already run, so it uses the new `resumeShared`, which
is the old renewal.

**Test.** `ResumeTest` for the ledger, `HolderTest` and `test_leases.py` for the clients, and two cases of `test_holders_life.py`
on real processes.

**The first case again.** By its steps on real processes, in the tests above, which fail on the last release and pass now.

**Cost.** `resume` of a query that had a holder waits up to `lease_s`, even if that holder is dead, since nothing tells dead from
cut off. It needs level 2, and gets 503 until then. A client of the last release does not know the new field, and runs on beside
its successor.

**What else was tried or weighed.** Watching whether the lease is still being renewed cannot see a holder that is cut off, and
lets two resumers through. `replaces` would have changed the ID.
