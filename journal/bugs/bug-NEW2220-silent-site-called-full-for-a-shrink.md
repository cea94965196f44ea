# NEW2220. A shrink at a site that is silent for a moment is told `no_capacity`

Status: fixed

During elections on a busy machine, shrinks at draining sites got a final `no_capacity`, though each needed only its own room.

**Found by** a tester that was a model, as a lead in another bug's control.

**Cause.** A site or link of the old query was silent, so no shrink could be planned. The query then got the ordinary plan's refusal, which does not count its own room at a draining or lowered site. The first guess, a late loan, was wrong: that cluster had one cell.

**Fix.** If anything is silent, `ShrinkPlanner` plans again as if all answered. A shrink that would fit is `unreachable`, and so also waits up to 1 s for a hiccup to pass.

**Test.** `TightShrinksTest.aShrinkAtASiteThatIsSilentIsNotToldThatItIsFull`. The tester's run depended on starved cores, and was not repeated.
