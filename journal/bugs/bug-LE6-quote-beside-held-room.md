# LE6. Beside held room, the quote of a query that may wait is wrong

Status: fixed

Room is held for a large waiter of value 1. The quote of a query of value 5 with `max_wait_s` is `no_capacity`, and the query is admitted 0.1 s later.

**Found by** a tester that was a model, on real processes.

**Cause.** `QueryHandler` sets a quote's wait to 0, and `Holds` lends that room only to queries that may wait. It is the rest of [AD16](bug-AD16-quote-beside-held-room.md).

**Fix.** A quote keeps its query's place in the line, and only never waits.

**Test.** `WaitingTest.theQuoteOfAQueryThatMayWaitHasItsPlaceBesideHeldRoom`.

**Run again.** The first case holds on real processes.
