# NEW118. A leader's date could be a few seconds further ahead than budgets allow for

Status: fixed

Found by the simulation, in seed 7100060. A leader's date was 31 s ahead, and went on its batches. It was not run on real processes.

**Cause.** The machine's date was used while it was within 30 s of the agreed one. Its monotonic clock had jumped 2 s, too little to start the vote again, and had carried the agreed date with it.

**Fix.** The machine's date is used only within 25 s, which leaves room for the longest jump that goes unnoticed.

**Test.** `CalendarTest.aJumpTooShortToNoticeLetsInNoDateThatIsTooFarAhead`, and that seed.
