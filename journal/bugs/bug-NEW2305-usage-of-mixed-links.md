# NEW2305. `usage` lost a grown query's data on a free link

Status: fixed

Found by a tester that was a model, on real processes. A growth from 100 to 1,000 GB counted as 100.1, since its small result crossed a priced link.

**Cause.** The credit in dollars scaled every link's data, and the rule for free links ran only if there was no credit.

**Fix.** The credit scales the priced links, and the other rule always applies to the free ones.

**Test.** `MeterTest.aCreditOnAPricedLinkTakesNothingFromAFreeOne`.
