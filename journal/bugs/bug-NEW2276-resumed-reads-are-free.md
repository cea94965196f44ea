# NEW2276. Resuming a read that was still open made its bytes free

Status: fixed

A tester that was a model found it on real processes. [KN44](bug-KN44-honest-retry-gets-402.md)'s fix had caused it. A line of replacements read 800 MB for a bill of 100.

**Cause.** The resumption was excused as if the open read would send all, and that read's unsent bytes were then given back too.

**Fix.** What was excused in advance is taken off that refund.

**Test.** `RecentReadsTest`.
