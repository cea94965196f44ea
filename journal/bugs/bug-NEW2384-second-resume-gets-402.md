# NEW2384. An honest reader got 402 at its second resume

Status: fixed

A read broke, and was resumed before the relay had seen that. It broke again, and the next resume got 402 with 27 of 100 MB moved.

**Found by** a tester that was a model, on real processes. [NEW2276](bug-NEW2276-resumed-reads-are-free.md)'s fix had caused it.

**Cause.** The first read's refund paid for the second, but the second still counted as free, so it gave nothing back.

**Fix.** `RecentReads` alone keeps each read's free bytes. At a read's end it lowers them, for that read and those that resumed it, to what was really sent twice, and takes the difference off the refund.

**Test.** `RecentReadsTest.aReaderThatResumesTwicePaysOnceHoweverLateTheFirstBreakIsSeen`. The tester's script passes.
