# The leader handed over, for ever, to a preferred replica that could not win

Status: fixed

Found by a tester that was a model, on real processes. The cell stalled every 18 s, and a waiting query was never decided.

**Cause.** The leader asked only whether that replica kept up.

**Fix.** A replica says that it is fit to lead only if its latest polls reached a majority. A damaged leader's choice of successor goes by the same answer.

**Test.** `FiveReplicasTest.theLeadIsNotHandedToAPreferredReplicaThatCannotWin`.
