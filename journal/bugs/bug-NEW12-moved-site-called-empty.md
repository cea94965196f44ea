# A retired site that had moved was called empty while queries ran there

Status: fixed

After `cell move` and a retirement, `topology show` said that a site was empty, while a query held 80 cores there.

Found by a tester that was a model, on real processes.

**Cause.** What the heir withholds was reported only up to the present capacity, which was 0.

**Fix.** It is reported in full, and never as 0 while it is unknown.

**Test.** `MovesTest.aSiteThatHasMovedAndIsRetiredStillShowsWhatRunsThere`.

**Run again.** The tester's script holds on real processes.
