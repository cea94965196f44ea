# After its relay's pause, an honest retry got 402

Status: fixed

Readers that timed out and asked again while their own relay was paused got 402, though they had had no byte. It came with [the allowances](bug-R2-more-than-declared.md).

**Found by** a tester that was a model.

**Cause.** The relay woke, and passed on the abandoned requests before it saw that their readers had left.

**Fix.** For 2 s after a pause a request waits 250 ms, and one whose reader has left is not passed on.

**Test.** `PausesTest` for noticing the pause. The rest is shown only by the first case, which needs a stopped process, and holds.
