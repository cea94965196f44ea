# NEW2329. A borrower's hold is lost once a valuable query has passed through it

Status: fixed

Found by a tester that was a model, on real processes. Release 0.4.0 passes that case. A query of value 1e9 briefly uses room that is held for another cell than the owner. Cheap queries then get that room, and the large one does not start.

**Cause.** The owner judges a borrower's hold every second, and counts the value of the queries that must end, which now included that one. The borrower then gave up all its room.

**Fix.** The owner counts that cost for no more than when it agreed to the hold. It still checks the start, and what the hold has turned away.

**Test.** `LineAcrossLeadersTest.aBorrowersHoldOutlastsAQueryThatPassesThroughIt`.

**Since then.** In [one line](../one-line.md#a-query-that-passes-through-a-hold), both the owner and the waiter's cell judge a hold, so both cap its cost.
