# MA21. A sender that lost its count left lost bytes unbilled

Status: fixed

**Found by** a model's reading. A sender that restarted, or served 20,000 other queries, began again from the delivered bytes. What had crossed its link and never arrived could be sent once more for nothing.

**Cause.** Only the sender kept the count.

**Fix.** The reader's relay keeps [one count](../one-count-of-paid-bytes.md), so no restart of a sender lowers what was once said. A sender states the first read that it remembers. A broken read from before that counts with one window of 1 MiB, or with its rest if that is less.

**Cost.** That window may be billed though it was never sent. What this leaves is [NEW5082](bug-NEW5082-bytes-that-no-relay-counts.md).

**Test.** `SplitRoutesTest.aSenderThatHasLostItsCountIsTakenToHaveSentOneWindow`.
