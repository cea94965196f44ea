# NEW5103. A waiting query is admitted under the `preemptible` that its tenant had when it arrived

Status: open

Rank 2: work is admitted with no room of its own, or keeps urgent work out. It was found by a tester that was a model, on real processes of 0.7.0. It takes one edit, and no fault.

**The promise.** "`preemptible: true` on a tenant covers all its queries" (preemption.md). A query with no deadline "reserves in full, unless it is preemptible" (deadlines.md).
A tenant's other limits, and its `max_value`, hold for every later admission, also of a query that waits.

**To repeat it.** The script beside this page does it, with `off` or `on`.

1. Make the tenant `etl` preemptible. Fill a site of 100 cores with another tenant's query.
2. Submit 100 cores for `etl`, with `max_wait_s: 600`. It waits.
3. Apply a topology in which `etl` is not preemptible.
4. Two seconds later, complete the first query, and ask for the waiting one again.

It is admitted with **no cores reserved**, though neither it nor its tenant is preemptible. Another query is then admitted for the same 100 cores.
An operator may turn the setting off just because the tenant's programs do not ask for their speeds. The whole line, of up to a day's waiting, then still runs with nothing reserved.

The other way round (`on`), the query reserves all 100 cores, and an urgent query gets `no_capacity`. With `CONTROL=1` the query arrives after the edit, and both are right.

**Cause.** `QueryHandler.open` works out `Attempt.preemptible` once. `Pipeline.takeUpEstate` takes up only a new `max_value`, and neither `Booking.missesALimitOf` nor the ledger compares the placement with the tenant's setting.

Only read: `Attempt.urgency` is fixed there too. So a waiter keeps an old `default_deadline`, and its floor does not allow for a `max_run_s` that was lowered meanwhile.

**A cure to try.** At an amendment, work out each undecided query's terms again, and plan anew those whose terms have changed. Count a change of them in `missesALimitOf`.
