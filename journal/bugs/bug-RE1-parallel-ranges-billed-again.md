# RE1. Parallel ranges on split routes were billed as bytes sent again

Status: fixed

**Found by** a model tester, from a test that failed 4 times in 100. A query read each byte once, in 40 ranges at a time, and 6 of 21 such queries paid up to $2.15 more on a planned $5.25.

**Cause.** Paid bytes were dealt out among routes. A burst went to one route, whose sender refused all past its deal, and the relay claimed for those reads while the other route held bytes that it never used.

**Fix.** The routes share [one count](../one-count-of-paid-bytes.md), and a claim is made only while no request is unanswered. A burst also skips a route that has had its share.

**What failed.** A first patch waited up to 2 s for the route's own answers. It passed the test, and left RE3.

**Tests.** `PaidBytesTest.aWholeFileOrManyRangesOnSplitRoutesNeedNoSecondClaim`, unchanged, and `PaymentsTest`.
