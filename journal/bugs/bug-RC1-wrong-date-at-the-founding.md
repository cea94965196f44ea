# RC1. A wrong date at a cell's first start emptied its usage reports

Status: fixed

Found by a tester that was a model, on real processes. It is what [D5](bug-D5-one-wrong-date.md)'s fix left.

**Cause.** The first event takes the date of one machine. A report stopped at the first event past its end, and the meter's time never goes back.

**Fix.** `usage`, `history` and the day's activity ignore that event's date. Mending the readers also mends cells that have such an event already, and changes no stored event. Their summed blocks are made again.

**A wrong guess.** `UsageIndexTest` then failed, and I took that for a collision of hashes. Its own oracle went by the first event's date, and so had the bug too.

**Test.** `UsageIndexTest.aFoundingOnAWrongDateChangesNoReport`.
