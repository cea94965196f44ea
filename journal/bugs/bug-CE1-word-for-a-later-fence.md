# One fence's `--leases-end-in` was applied to a cell that was fenced later

Status: fixed

A cell that was fenced after a move was outwaited for only as long as the operator had said of another cell, or of none. Holders then had 600 of a site's 320 cores. OP19 is the same fault.

Found by a tester that was a model, on real processes.

**Cause.** A move stored the operator's word, and not whom it was about.

**Fix.** A move lists the cells that were fenced when the word was given (`Ownership.Move.spokenFor`). Any other is outwaited for a day, until the operator gives the word again. A move from a living cell stores no word.

**Test.** `FencesTest.theWordAboutOneFencedCellSaysNothingOfTheNext`, and the test after it. The simulation's operator now repeats its word after a later fence.

**Run again.** Both scripts hold on real processes. The second query now gets `no_capacity`.

We first thought of comparing the lease times of the fence and the move, which needs no new field. Lease time stands still in an idle cell, and a new cell hears of old fences only after its founding, so that cannot tell.

The list needs feature level 2. As the level rises, an earlier word is taken to be about the cells that are fenced by then.
