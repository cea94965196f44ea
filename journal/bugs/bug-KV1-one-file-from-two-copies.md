# KV1. A relay mixed two differing copies into one file

Status: fixed

**Found by** a reviewer, which is a model, on real processes. An input had two copies that differed, and routes from both. Eight ranges with no `If-Match` all got 206, from copies B A B A B B A B.

**Cause.** Each request took the route that was furthest behind its share, and only the reader's own condition kept it to a version. Spark sends one. Other engines may not.

**Fix.** The reader's relay asks the main copy for the file's digest, pins that for the query, and sends it as `If-Match` on every route. A copy that differs answers 412, and the next route is tried, as before.

**What lost.**

- Pinning whichever ETag comes first. It saves a round trip, but a relay that restarts or runs short of memory could then pin the other copy's. The main copy's is found again.
- Reading each file from one copy. A single large file could not use both routes, and would pass one link's allowance.
- Refusing a range that names no version, with 428. It needs no memory, but it shuts out engines that cannot add the header, even where the copies are equal.

**Cost.** One round trip for each file, where a reader names no version and the routes lead to several copies. While the main copy's relay is lost, such a read fails.

**Limit.** Two sites' relays do not agree with each other, since neither need have a route to the other's copy. An engine that cuts one file among sites passes its ETag on, as Spark does.

**Tests.** `DifferingCopiesTest.rangesThatNameNoVersionComeFromOneAlsoAfterARestart` and `aQueryIsGivenNoSecondVersionOfAFileWithSeveralCopies`.
