# A query could not shrink at a site that had moved

Status: fixed

Replacing 290 cores by 100 got `no_capacity` once the site belonged to another cell.

Found by a tester that was a model, on real processes.

**Cause.** The old query's room was under the closed index, which the heir counts as another cell's use.

**Fix.** A replacement carries that room over (`Entry.Admit.carried`).

**Test.** `MovesTest.aReplacementTakesOverRoomAtASiteThatHasMoved`, and `ShrinkingIsAdmitted` in the simulation.

**Run again.** `faults moved-shrink` takes its steps on real processes, and passes.
