# NEW2347. The pass over old events holds decisions up where those are large

Status: open

Found by a tester that was a model, on real processes. With 1,000 queries of 530 KB in the history, three decisions just after level 4 took 0.7 to 3.5 s. No answer was wrong.

**Cause.** [NEW2000](bug-NEW2000-old-histories-are-compared-by-count.md)'s fix bounds a step by 500 events, and not by bytes. It decodes each whole, on the thread that applies the log. The fix stays, since the old bug gave wrong answers.

**Left to try.** End a step at a size too, or decode only the IDs. Every replica must still end each step at the same event, even if their histories differ. No fix was tried.

**Expected failure.** `DigestTest.oneStepDoesNotReadThirtyMegabytesOfOldEvents`.
