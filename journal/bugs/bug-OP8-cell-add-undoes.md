# Repeating cell add undid later changes

Status: fixed

Found by a tester that was a model. The repeat reopened a drained site and removed a tenant's cap, and showed no change.

**Cause.** It took up its whole file again.

**Fix.** Adding a cell that exists applies no topology and moves nothing. It gets 400 if the cell does not own what is named. The preview shows what a first run changes in the topology.

**Test.** `AmendmentTest.addingACellAgainUndoesNothing`. Its case was run again on real processes, and holds.
