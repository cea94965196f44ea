# NEW2490. A submit is answered 404

Status: fixed

Found by a tester that was a model, on real processes. A job with no holder's name died while it waited. It was started again with another query under the same ID, and that request was open when the first query was forgotten.

**Cause.** Every open request got the forgotten query's answer. Only a named holder's was submitted again.

**Fix.** Whenever an undecided query is forgotten, the requests that are still open start afresh.

**Test.** `WithdrawalsTest.anOpenSubmitOfAnotherQueryIsDecidedOnceTheFirstIsForgotten`, which failed without the fix.

**Cost.** None.

**Run again.** The first case holds on real processes.
