# NEW2306. `history` left out refused resizes in silence

Status: fixed

Found by a tester that was a model, on real processes. `what-if` then showed no gain from the servers that would have cured them.

**Cause.** They were skipped, since a replay that admits one leaves the later resizes nothing to replace.

**Fix.** A refused resize is kept. The command says how many it leaves out because their queries began before the trace.

**Test.** `HistoryImportTest.aRefusedGrowthIsRefusedAgainUnlessThereIsMoreRoom`.

**What the first fix left.** [NEW2308](bug-NEW2308-earlier-refused-resizes.md).
